# A long beat was lost between neighbours

**Found by** an independent reading of the core. Eight cursors of 16 KiB make a beat of over 128 KiB.

**Cause.** It went to the host's aggregator, whose packets hold no more.

**Fix.** A beat of over 64 KiB goes straight to the coordinator.

**Test.** `CarriedBeats.OneThatIsTooLongForAPacketGoesDirectly`.
