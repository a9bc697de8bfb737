pkg_check_modules(nghttp2 REQUIRED IMPORTED_TARGET libnghttp2)
paceline_library(etcd paceline_net PkgConfig::nghttp2)
