paceline_library(net paceline_protocol OpenSSL::SSL OpenSSL::Crypto spdlog::spdlog)
