function(deployment_test name script)
  add_test(NAME Deploy.${name} COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/${script}
                                       $<TARGET_FILE:paceline_cli> ${ARGN})
  set_tests_properties(Deploy.${name} PROPERTIES LABELS deploy TIMEOUT 600 SKIP_RETURN_CODE 77)
endfunction()

add_library(no_locks MODULE no_locks.cc)

deployment_test(FourHosts four_hosts)
deployment_test(SupervisedHosts supervised_hosts)
deployment_test(OldDisks old_disks)
deployment_test(Slurm slurm $<TARGET_FILE:no_locks>)
deployment_test(Alerts alerts)
deployment_test(Kubernetes kubernetes)
