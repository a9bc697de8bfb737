add_library(paceline_main OBJECT main.cc command.cc)
target_compile_definitions(paceline_main PRIVATE PACELINE_VERSION="${PROJECT_VERSION}")
target_link_libraries(paceline_main PUBLIC paceline_net CLI11::CLI11 nlohmann_json::nlohmann_json)

paceline_program(paceline_cli paceline paceline_checkpoint paceline_host paceline_dashboard
                 paceline_demo)
add_dependencies(paceline_cli paceline_node paceline_lab)
