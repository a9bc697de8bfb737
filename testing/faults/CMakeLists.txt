paceline_library(faults paceline_local_cluster paceline_check)

# The shim is a library of its own, carried inside the program so that nothing need be installed.
add_library(paceline_shim MODULE shim/shim.cpp)
target_include_directories(paceline_shim PRIVATE ${PROJECT_SOURCE_DIR})
target_compile_options(paceline_shim PRIVATE -fno-sanitize=all)
target_link_options(paceline_shim PRIVATE -fno-sanitize=all)
add_dependencies(paceline_faults paceline_shim)
set(shim_file ${CMAKE_CURRENT_BINARY_DIR}/libpaceline_shim.so)
set_source_files_properties(
  shim_folder.cc PROPERTIES COMPILE_DEFINITIONS PACELINE_SHIM_FILE="${shim_file}"
                            OBJECT_DEPENDS ${shim_file})
