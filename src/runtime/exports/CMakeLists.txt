paceline_library(exports paceline_model paceline_storage nlohmann_json::nlohmann_json ZLIB::ZLIB)
