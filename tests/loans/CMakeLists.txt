if(NOT PLEDGER_TESTS)
  return()
endif()

find_package(CLI11 REQUIRED)
add_executable(loan_sim loan_main.cpp line_model.cpp history.cpp audit.cpp between_banks.cpp
                        ../sim/cheap/curves.cpp)
target_include_directories(loan_sim PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(loan_sim PRIVATE pledger_service_testing pledger_testing CLI11::CLI11)
add_test(NAME Loans.AgreeWithTheModel COMMAND loan_sim 1 100)
set_tests_properties(Loans.AgreeWithTheModel PROPERTIES TIMEOUT 900)
add_test(NAME Loans.AgreeWithTheModelUnderServicing COMMAND loan_sim 1 30 --servicing --recovery)
set_tests_properties(Loans.AgreeWithTheModelUnderServicing PROPERTIES TIMEOUT 900)
