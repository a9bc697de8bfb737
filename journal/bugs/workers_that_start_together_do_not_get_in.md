# Workers that started together did not get in

**Found by** an independent test of the core. With TLS on five cores, 442 of 800 workers had joined after two minutes. The rest logged "it did not finish the handshake in time".

**Cause.** Either end gave a handshake up after 5 s, however far it had come, and the dialler began another at once.

**Fix.** [A handshake that has been greeted is awaited](../patient-handshakes.md).

**Test.** `AdmissionTest.ADiallerThatIsLateWithItsProofNeedNotBeginAgain` and `AdmissionTest.ANodeThatHasGreetedIsAwaitedWithNoComplaint`.
