# An observer that was cut off stopped the job when it returned

Found by an independent test of the clients. The cause and the fix are those of [timed_out_reads_wedge_coordinators](timed_out_reads_wedge_coordinators.md). The script of this name shows it.
