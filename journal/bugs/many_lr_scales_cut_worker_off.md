# A push with over 256 factors set off changes of coordinator

Found by an independent test of the clients. The cause and the fix are those of [many_rates_hang_worker](many_rates_hang_worker.md). The script of this name shows it.
