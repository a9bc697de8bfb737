paceline_library(model paceline_base protobuf::libprotobuf)
# The kernels are plain loops, which need these to be vectorised. Neither changes a result.
target_compile_options(paceline_model PRIVATE -O3 -fno-trapping-math)
