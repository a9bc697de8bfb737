# `can-stop` said yes while the job was stopped

Found by an independent test of the operator's tools. See [can_stop_blind_to_etcd](can_stop_blind_to_etcd.md) for the cause and the fix. `tests/bugs/24-operator/can_stop_yes_while_stopped.py` shows it.
