# Copies the shared libraries that `programs` need into the wheel, each with its licence. The C and
# C++ runtimes, zlib and OpenSSL stay the system's: Python needs them too, and they get its updates.
file(GET_RUNTIME_DEPENDENCIES EXECUTABLES ${programs} RESOLVED_DEPENDENCIES_VAR libraries
     PRE_EXCLUDE_REGEXES "^ld-linux" "^lib(c|m|gcc_s|stdc\\+\\+|z|ssl|crypto)\\.so")
file(MAKE_DIRECTORY ${CMAKE_INSTALL_PREFIX}/lib ${CMAKE_INSTALL_PREFIX}/share/doc/paceline)
# Debian's copyright files refer to this text instead of repeating it.
file(COPY /usr/share/common-licenses/Apache-2.0 DESTINATION ${CMAKE_INSTALL_PREFIX}/share/doc/paceline)
foreach(library IN LISTS libraries)
  cmake_path(GET library FILENAME name)
  file(COPY_FILE ${library} ${CMAKE_INSTALL_PREFIX}/lib/${name})
  execute_process(COMMAND dpkg-query --search */${name} OUTPUT_VARIABLE owner
                  COMMAND_ERROR_IS_FATAL ANY)
  string(REGEX MATCH "^[^:]+" package "${owner}")
  file(COPY_FILE /usr/share/doc/${package}/copyright
       ${CMAKE_INSTALL_PREFIX}/share/doc/paceline/${package}-copyright)
endforeach()
