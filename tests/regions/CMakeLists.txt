if(PLEDGER_TESTS)
  pledger_python_cases(bench_regions_test.py BenchAcrossRegionsTest bench_regions_ PROCESSORS 2)
endif()
