pledger_part(order_testing DEPS pledger_order)

if(PLEDGER_TESTS)
  add_executable(order_sim storm_main.cpp)
  target_link_libraries(order_sim PRIVATE pledger_order_testing)
endif()
