pledger_part(base ALONE allocator.cpp release.cpp DEPS absl::any_invocable absl::flat_hash_map absl::flat_hash_set absl::hash
             absl::strings Boost::headers fmt::fmt tl::expected Threads::Threads)
set_source_files_properties(release.cpp PROPERTIES
                            COMPILE_DEFINITIONS PLEDGER_VERSION="${PROJECT_VERSION}")

# Every program allocates through mimalloc, unless a sanitizer brings its own allocator. See
# journal/one-machine.md.
if(NOT PLEDGER_SANITIZE)
  find_library(MIMALLOC mimalloc REQUIRED)
  target_link_libraries(pledger_base PUBLIC ${MIMALLOC})
  set_source_files_properties(allocator.cpp PROPERTIES COMPILE_DEFINITIONS PLEDGER_MIMALLOC)
endif()
