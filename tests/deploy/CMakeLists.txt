function(deployment_test name script)
  add_test(NAME Deploy.${name} COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/${script}
                                       $<TARGET_FILE:paceline_cli>)
  set_tests_properties(Deploy.${name} PROPERTIES LABELS deploy TIMEOUT 600 SKIP_RETURN_CODE 77)
endfunction()

deployment_test(FourHosts four_hosts)
deployment_test(SupervisedHosts supervised_hosts)
deployment_test(Slurm slurm)
deployment_test(Alerts alerts)
deployment_test(Kubernetes kubernetes)
