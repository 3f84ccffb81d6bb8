if(NOT PLEDGER_TESTS)
  return()
endif()

pledger_part(simulator FOLDERS lying ALONE lying/mutation.cpp
  DEPS pledger_archive pledger_audit pledger_consortium_testing pledger_disclosure pledger_group_testing pledger_regions pledger_relay pledger_validator_testing pledger_pool_wallet pledger_wallet_auction)
target_include_directories(pledger_simulator PUBLIC ${PROJECT_SOURCE_DIR}/tests)

find_package(CLI11 REQUIRED)
add_executable(pledger_sim sim_main.cpp cheap/curves.cpp)
target_link_libraries(pledger_sim PRIVATE pledger_simulator CLI11::CLI11)
add_test(NAME Simulator.FixedSeedsKeepEveryPromise
         COMMAND pledger_sim --validators 3-6 --seeds 1-60 --threads 4)
add_test(NAME Simulator.FixedSeedsKeepEveryPromiseWithCodedHistory
         COMMAND pledger_sim --validators 7-9 --seeds 1-12 --threads 4)
add_test(NAME Simulator.FixedSeedsKeepEveryPromiseAcrossRegions
         COMMAND pledger_sim --regions ${PROJECT_SOURCE_DIR}/bench/regions.json --validators 5-6
                 --seeds 1-12 --threads 4)
add_test(NAME Simulator.FixedSeedsKeepEveryPromiseWithALiar
         COMMAND pledger_sim --liar --validators 3-8 --seeds 1-240 --threads 4)
add_test(NAME Simulator.FixedSeedsKeepEveryPromiseWithLightWallets
         COMMAND pledger_sim --light --validators 3-6 --seeds 61-100 --threads 4)
add_test(NAME Simulator.FixedSeedsKeepTheLoansInAgreement
         COMMAND pledger_sim --loans --validators 3-5 --seeds 1-16 --threads 4)
add_test(NAME Simulator.FixedSeedsKeepEveryPromiseWithAnArchiveAndCarriedStores
         COMMAND pledger_sim --archive --validators 3-7 --seeds 1-16 --threads 4)
