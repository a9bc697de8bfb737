# `leave()` ended the process on a foreign error

**Found by** reading. `Worker::leave` is `noexcept`, and caught only the library's errors. An interrupt check that threw, or a failed allocation, so ended the program.

**Fix.** It logs any `std::exception`.

**Test.** `WorkersTest.LeavingSurvivesAnErrorThatIsNotTheLibrarys`.
