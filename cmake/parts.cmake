# An include names a part and not its group, as a namespace does: "wallet/wallet.h".
set(PLEDGER_INCLUDE_ROOTS src src/platform src/shared src/operator src/member src/lab)
list(TRANSFORM PLEDGER_INCLUDE_ROOTS PREPEND ${PROJECT_SOURCE_DIR}/)

# With PLEDGER_UNITY, compiles the target's sources of each folder together, in units of equal size
# and at most `most` files. The limit keeps one unit from holding up a build on many cores.
function(pledger_join_sources target most)
  set_target_properties(${target} PROPERTIES UNITY_BUILD ${PLEDGER_UNITY} UNITY_BUILD_MODE GROUP)
  set(rest ${ARGN})
  list(FILTER rest INCLUDE REGEX "\\.cpp$")
  while(rest)
    list(GET rest 0 first)
    cmake_path(GET first PARENT_PATH folder)
    file(GLOB neighbours ${folder}/*.cpp)
    set(others ${neighbours})
    list(REMOVE_ITEM others ${rest})
    list(REMOVE_ITEM neighbours ${others})
    list(REMOVE_ITEM rest ${neighbours})
    list(LENGTH neighbours count)
    math(EXPR units "(${count} + ${most} - 1) / ${most}")
    cmake_path(GET folder FILENAME name)
    set(index 0)
    foreach(source IN LISTS neighbours)
      math(EXPR unit "${index} * ${units} / ${count}")
      math(EXPR index "${index} + 1")
      set_source_files_properties(${source} PROPERTIES UNITY_GROUP ${name}_${unit})
    endforeach()
  endwhile()
endfunction()

# pledger_part(NAME [FOLDERS ...] [ALONE ...] [DEPS ...] [TEST_DEPS ...])
# Makes library pledger_NAME from this folder's sources, and NAME_test from its *_test.cpp files.
# FOLDERS names subfolders whose sources belong to the same library. ALONE names sources that must
# be objects of their own: some program replaces them or must not link them, or they define a macro.
function(pledger_part name)
  cmake_parse_arguments(ARG "" "" "FOLDERS;ALONE;DEPS;TEST_DEPS" ${ARGN})
  set(patterns *.cpp *.h)
  foreach(folder IN LISTS ARG_FOLDERS)
    list(APPEND patterns ${folder}/*.cpp ${folder}/*.h)
  endforeach()
  file(GLOB sources CONFIGURE_DEPENDS ${patterns})
  set(tests ${sources})
  list(FILTER tests INCLUDE REGEX "_test\\.cpp$")
  list(FILTER sources EXCLUDE REGEX "(_test|_main)\\.cpp$")
  add_library(pledger_${name} STATIC ${sources})
  set_target_properties(pledger_${name} PROPERTIES LINKER_LANGUAGE CXX)
  pledger_join_sources(pledger_${name} 12 ${sources})
  set_source_files_properties(${ARG_ALONE} PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)
  target_include_directories(pledger_${name} PUBLIC ${PLEDGER_INCLUDE_ROOTS})
  target_link_libraries(pledger_${name} PUBLIC ${ARG_DEPS})

  if(PLEDGER_TESTS AND tests)
    add_executable(${name}_test ${tests})
    pledger_join_sources(${name}_test 5 ${tests})
    target_link_libraries(${name}_test PRIVATE pledger_${name} pledger_testing ${ARG_TEST_DEPS}
                          pledger_test_main ${RAPIDCHECK})
    gtest_discover_tests(${name}_test DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 60
                         PROPERTIES TIMEOUT 900 ENVIRONMENT RC_PARAMS=seed=1)
  endif()
endfunction()

# pledger_python_entry(NAME FILE [ARGUMENT...])
# Debian's own Python is the one that has Debian's Python packages.
function(pledger_python_entry name file)
  add_test(NAME ${name} COMMAND ${PROJECT_SOURCE_DIR}/tests/watch_children
                                /usr/bin/python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/${file} -v ${ARGN})
  set_tests_properties(${name} PROPERTIES TIMEOUT 900 ENVIRONMENT
                       "PLEDGER=${CMAKE_BINARY_DIR}/pledger;PYTHONPATH=${PROJECT_SOURCE_DIR}/tests/api:${PROJECT_SOURCE_DIR}/tests")
endfunction()

function(pledger_python_test name)
  pledger_python_entry(${name} ${name}.py)
endfunction()

# pledger_python_cases(FILE CLASS PREFIX PROPERTY VALUE...)
# Makes each test of the file's only class an entry of its own.
function(pledger_python_cases file class prefix)
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${file})
  file(STRINGS ${file} definitions REGEX "^    def test_")
  foreach(definition IN LISTS definitions)
    string(REGEX REPLACE "^    def test_([A-Za-z0-9_]+).*" "\\1" name "${definition}")
    pledger_python_entry(${prefix}${name} ${file} ${class}.test_${name})
    set_tests_properties(${prefix}${name} PROPERTIES ${ARGN})
  endforeach()
endfunction()

# Stops the configuration if `target` links, however indirectly, a part whose name matches.
function(pledger_must_not_link target pattern)
  set(unvisited ${target})
  while(unvisited)
    list(POP_FRONT unvisited part)
    if(part MATCHES "^pledger_(${pattern})")
      message(FATAL_ERROR "${target} must not link ${part}")
    endif()
    if(part MATCHES "^pledger_" AND TARGET ${part})
      get_target_property(links ${part} LINK_LIBRARIES)
      list(APPEND unvisited ${links})
    endif()
  endwhile()
endfunction()

# Stops the build of `target` if the product code under `folder` includes from a matching folder.
function(pledger_must_not_include target folder pattern)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS ${folder}/*.cpp ${folder}/*.h)
  set(stamp ${CMAKE_BINARY_DIR}/${target}.includes_checked)
  add_custom_command(OUTPUT ${stamp} DEPENDS ${sources} VERBATIM
                     COMMAND ${CMAKE_COMMAND} -DFOLDER=${folder} -DPATTERN=${pattern}
                             -P ${PROJECT_SOURCE_DIR}/cmake/check_includes.cmake
                     COMMAND ${CMAKE_COMMAND} -E touch ${stamp})
  add_custom_target(${target}_includes DEPENDS ${stamp})
  add_dependencies(${target} ${target}_includes)
endfunction()
