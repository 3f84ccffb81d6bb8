if(PLEDGER_TESTS)
  pledger_python_test(bad_runs_test)
  pledger_python_test(lost_disks_test)
endif()
