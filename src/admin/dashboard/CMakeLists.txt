paceline_library(dashboard paceline_metrics paceline_status)

# The page is compiled into the program: each file becomes a string literal, NAME.inc.
file(GLOB page_files CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR}/page page/*)
foreach(name IN LISTS page_files)
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS page/${name})
  file(READ page/${name} text)
  file(CONFIGURE OUTPUT ${PROJECT_BINARY_DIR}/generated/admin/dashboard/page/${name}.inc
       CONTENT "R\"page(@text@)page\"" @ONLY)
endforeach()
