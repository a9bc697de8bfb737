find_package(Eigen3 REQUIRED)
paceline_library(train paceline_check paceline_laggards paceline_process ZLIB::ZLIB)
target_link_libraries(paceline_train PRIVATE Eigen3::Eigen nlohmann_json::nlohmann_json)

# Linked statically: the shared libarchive needs libxml2 and ICU, for formats that are not read here.
find_library(PACELINE_LIBARCHIVE libarchive.a REQUIRED)
target_link_libraries(paceline_train PRIVATE ${PACELINE_LIBARCHIVE} bz2 lzma zstd nettle z csv)
