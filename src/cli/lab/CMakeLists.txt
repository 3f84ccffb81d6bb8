pledger_part(lab DEPS pledger_bench pledger_cli pledger_demo)

add_executable(pledger-lab lab_main.cpp)
target_link_libraries(pledger-lab PRIVATE pledger_lab)
