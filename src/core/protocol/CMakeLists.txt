paceline_library(protocol paceline_model ZLIB::ZLIB)
