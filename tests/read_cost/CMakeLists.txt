add_executable(read_cost read_cost.cc)
target_link_libraries(read_cost PRIVATE paceline_train)
