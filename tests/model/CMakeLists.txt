paceline_test(model paceline_model)

find_package(benchmark REQUIRED)
add_executable(model_benchmark benchmarks/data_path.cc benchmarks/load.cc benchmarks/rounding.cc
                               benchmarks/shampoo.cc)
target_link_libraries(model_benchmark PRIVATE paceline_protocol benchmark::benchmark_main)
