# What gets installed: a CMake package for C++ users, or the native half of the Python wheel.
if(SKBUILD)
  install(TARGETS paceline_shared DESTINATION lib)
  install(CODE "set(programs $<TARGET_FILE:paceline_cli> $<TARGET_FILE:paceline_node>
                             $<TARGET_FILE:paceline_lab>)")
  install(SCRIPT ${CMAKE_CURRENT_LIST_DIR}/notices.cmake)
  return()
endif()

include(CMakePackageConfigHelpers)
set_target_properties(paceline_shared PROPERTIES SOVERSION
                                                 ${PROJECT_VERSION_MAJOR}.${PROJECT_VERSION_MINOR})
write_basic_package_version_file(PacelineConfigVersion.cmake COMPATIBILITY SameMajorVersion)
install(TARGETS paceline_shared EXPORT Paceline DESTINATION lib)
install(DIRECTORY include/paceline TYPE INCLUDE)
install(EXPORT Paceline NAMESPACE Paceline:: FILE PacelineConfig.cmake
        DESTINATION lib/cmake/Paceline)
install(FILES ${PROJECT_BINARY_DIR}/PacelineConfigVersion.cmake DESTINATION lib/cmake/Paceline)
