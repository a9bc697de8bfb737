# Each NAME_fuzzer.cc is a libFuzzer program. Only `run` builds them, since they need Clang.
function(paceline_fuzzer name)
  add_executable(${name}_fuzzer EXCLUDE_FROM_ALL ${name}_fuzzer.cc)
  target_include_directories(${name}_fuzzer PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  target_link_libraries(${name}_fuzzer PRIVATE ${ARGN})
  target_link_options(${name}_fuzzer PRIVATE -fsanitize=fuzzer)
  add_dependencies(fuzzers ${name}_fuzzer)
endfunction()

add_custom_target(fuzzers)
paceline_fuzzer(frame paceline_net)
paceline_fuzzer(slice paceline_protocol)
paceline_fuzzer(log paceline_storage paceline_local_cluster)
paceline_fuzzer(snapshot paceline_storage paceline_local_cluster)
