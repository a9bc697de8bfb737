add_library(paceline_main OBJECT main.cc command.cc)
target_compile_definitions(paceline_main PRIVATE PACELINE_VERSION="${PROJECT_VERSION}")
target_link_libraries(paceline_main PUBLIC paceline_net CLI11::CLI11 nlohmann_json::nlohmann_json)

# Builds the commands in `folder` as a program, linked to the other arguments. Commands register
# themselves, so they are linked as objects: an archive would drop them.
function(paceline_program target name folder)
  file(GLOB sources CONFIGURE_DEPENDS ${folder}/*.cc)
  list(FILTER sources EXCLUDE REGEX "/(main|command)\\.cc$")
  add_executable(${target} ${sources})
  set_target_properties(${target} PROPERTIES OUTPUT_NAME ${name} RUNTIME_OUTPUT_DIRECTORY
                                                                 ${PROJECT_BINARY_DIR})
  target_link_libraries(${target} PRIVATE paceline_main ${ARGN})
  install(TARGETS ${target})
endfunction()

paceline_program(paceline_node paceline-node node paceline_server paceline_coordinator)
paceline_program(paceline_lab paceline-lab lab paceline_chaos)
paceline_program(paceline_cli paceline . paceline_checkpoint paceline_host paceline_dashboard
                 paceline_demo)
add_dependencies(paceline_cli paceline_node paceline_lab)
