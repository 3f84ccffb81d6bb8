pledger_part(base ALONE allocator.cpp release.cpp DEPS absl::any_invocable absl::flat_hash_map absl::flat_hash_set absl::hash
             absl::strings Boost::headers fmt::fmt tl::expected Threads::Threads)
set_source_files_properties(release.cpp PROPERTIES
                            COMPILE_DEFINITIONS PLEDGER_VERSION="${PROJECT_VERSION}")

# Every program allocates through mimalloc, unless a sanitizer brings its own allocator. See
# journal/one-machine.md.
find_library(MIMALLOC mimalloc REQUIRED)
if(NOT PLEDGER_SANITIZE)
  target_link_libraries(pledger_base PUBLIC ${MIMALLOC})
  set_source_files_properties(allocator.cpp PROPERTIES COMPILE_DEFINITIONS PLEDGER_MIMALLOC)
endif()

# The warm heap is mimalloc's, so its test is a program of its own that no sanitizer touches.
if(PLEDGER_TESTS)
  add_executable(warm_heap_test testing/warm_heap_test.cpp allocator.cpp attempt.cpp cores.cpp
                                large_array.cpp)
  target_include_directories(warm_heap_test PRIVATE ${PLEDGER_INCLUDE_ROOTS})
  target_compile_definitions(warm_heap_test PRIVATE PLEDGER_MIMALLOC)
  target_compile_options(warm_heap_test PRIVATE -fno-sanitize=all)
  target_link_options(warm_heap_test PRIVATE -fno-sanitize=all)
  target_link_libraries(warm_heap_test PRIVATE ${MIMALLOC} absl::strings Boost::headers fmt::fmt
                        tl::expected GTest::gmock_main)
  add_test(NAME warm_heap_test COMMAND warm_heap_test)
endif()
