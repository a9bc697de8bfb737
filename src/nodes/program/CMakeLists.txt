paceline_program(paceline_node paceline-node paceline_replica paceline_coordinator
                 paceline_etcd_relay)
