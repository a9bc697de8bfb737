# The etcd that `paceline up` and `paceline host` run.
set(PACELINE_ETCD "" CACHE FILEPATH "An etcd binary to bundle instead of the distribution's")
set(unpack_etcd ${CMAKE_CURRENT_LIST_DIR}/unpack_etcd)
set(unpacked ${PROJECT_BINARY_DIR}/etcd-server)
set(bundled ${PROJECT_BINARY_DIR}/paceline-etcd)
set(wanted ${bundled})

if(PACELINE_ETCD)
  add_custom_command(OUTPUT ${bundled} COMMAND cp ${PACELINE_ETCD} ${bundled}
                     DEPENDS ${PACELINE_ETCD})
else()
  file(MAKE_DIRECTORY ${unpacked})
  add_custom_command(
    OUTPUT ${bundled}
    COMMAND ${unpack_etcd} program
    COMMAND cp --remove-destination usr/bin/etcd ${bundled}
    DEPENDS ${unpack_etcd}
    WORKING_DIRECTORY ${unpacked}
    COMMENT "Unpacking etcd")
  set(notices ${unpacked}/usr/share/doc/etcd-server/copyright)
  if(SKBUILD)
    set(notices ${unpacked}/notices)
    add_custom_command(OUTPUT ${notices} COMMAND ${unpack_etcd} notices DEPENDS ${bundled}
                       WORKING_DIRECTORY ${unpacked})
    list(APPEND wanted ${notices})
  endif()
  install(FILES ${notices} DESTINATION share/doc/paceline RENAME etcd-copyright)
endif()

add_custom_target(paceline_etcd_binary DEPENDS ${wanted})
add_dependencies(paceline_cli paceline_etcd_binary)
# The program looks for it in its own folder.
install(PROGRAMS ${bundled} TYPE BIN)
