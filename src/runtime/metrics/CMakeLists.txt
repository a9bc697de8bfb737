find_package(prometheus-cpp REQUIRED)
paceline_library(metrics paceline_config paceline_net prometheus-cpp::core PkgConfig::httplib)
