paceline_library(job paceline_net paceline_storage PkgConfig::tomlplusplus)
