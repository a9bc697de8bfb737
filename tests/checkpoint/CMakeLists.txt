paceline_test(checkpoint paceline_checkpoint paceline_test_support)
add_dependencies(checkpoint_test no_locks)
target_compile_definitions(checkpoint_test PRIVATE NO_LOCKS_LIBRARY="$<TARGET_FILE:no_locks>")
