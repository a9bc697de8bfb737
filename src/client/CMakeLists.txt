paceline_library(client paceline_config paceline_exports absl::cleanup)
set_source_files_properties(c_api/handles.cc PROPERTIES COMPILE_DEFINITIONS
                                                        PACELINE_VERSION="${PROJECT_VERSION}")

# Users link this one. It exports the public headers' names, and nothing of its dependencies.
add_library(paceline_shared SHARED $<TARGET_OBJECTS:paceline_client>)
set(exports ${CMAKE_CURRENT_SOURCE_DIR}/exports.map)
target_link_libraries(paceline_shared PRIVATE paceline_client)
# It is never unloaded, since a thread that ends runs its code (per_thread.h).
target_link_options(paceline_shared PRIVATE LINKER:--version-script=${exports} LINKER:-z,nodelete)
target_include_directories(paceline_shared INTERFACE $<INSTALL_INTERFACE:include>)
target_compile_features(paceline_shared INTERFACE cxx_std_20)
set_target_properties(paceline_shared PROPERTIES OUTPUT_NAME paceline EXPORT_NAME paceline
                                                 LINK_DEPENDS ${exports})
