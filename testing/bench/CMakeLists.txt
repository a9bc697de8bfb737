paceline_library(bench paceline_faults paceline_laggards)

# The built-in scenarios go into the program as {"name", "text"} pairs.
file(GLOB scenarios CONFIGURE_DEPENDS scenarios/*.toml)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${scenarios})
set(pairs "")
foreach(scenario IN LISTS scenarios)
  cmake_path(GET scenario STEM name)
  file(READ ${scenario} text)
  string(APPEND pairs "{\"${name}\", R\"toml(${text})toml\"},\n")
endforeach()
file(CONFIGURE OUTPUT ${PROJECT_BINARY_DIR}/generated/testing/bench/scenarios.inc CONTENT "@pairs@" @ONLY)
