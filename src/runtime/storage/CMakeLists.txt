paceline_library(storage paceline_protocol spdlog::spdlog)
