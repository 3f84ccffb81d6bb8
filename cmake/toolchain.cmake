set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR})

option(PLEDGER_TESTS "Build the tests and the micro-benchmarks" ON)
# Neighbours share most of their headers, so a cold build takes about half the CPU time this way. An
# editor that wants a command for each file needs it off. See journal/less-code.md.
option(PLEDGER_UNITY "Compile the sources of a folder together" ON)
set(PLEDGER_SANITIZE "" CACHE STRING "Sanitizers, such as address,undefined or thread")

add_compile_options(-g1 -Wall -Wextra -Werror -Wno-missing-field-initializers)
if(CMAKE_CXX_COMPILER_ID STREQUAL "GNU")
  # GCC 12 reports these inside libstdc++'s own containers once they are inlined.
  add_compile_options(-Wno-restrict -Wno-maybe-uninitialized -Wno-array-bounds
                      -Wno-stringop-overflow -Wno-stringop-overread)
  if(PLEDGER_UNITY)
    # It takes an included source for a header.
    add_compile_options(-Wno-subobject-linkage)
  endif()
endif()
if(PLEDGER_SANITIZE)
  add_compile_options(-O1 -fsanitize=${PLEDGER_SANITIZE} -fno-sanitize-recover=all
                      -fno-omit-frame-pointer)
  add_link_options(-fsanitize=${PLEDGER_SANITIZE})
  if(CMAKE_CXX_COMPILER_ID STREQUAL "GNU" AND PLEDGER_SANITIZE MATCHES address)
    # GCC takes each of UBSan's million records for a global variable, which every start of a program
    # must relocate and fence. So the standard library checks indexes in place of those fences, and
    # programs have a fixed address. See journal/the-cost-of-a-sanitized-start.md.
    add_compile_options(--param=asan-globals=0 -D_GLIBCXX_ASSERTIONS)
    string(APPEND CMAKE_EXE_LINKER_FLAGS " -no-pie")
  endif()
else()
  # NDEBUG is for the libraries. PLEDGER_CHECK stays on.
  add_compile_options(-O2 -DNDEBUG)
endif()

# A failed check names its file from the top of the checkout, so checkouts can share cached objects.
add_compile_options(-fmacro-prefix-map=${CMAKE_SOURCE_DIR}/=)

find_program(CCACHE ccache)
if(CCACHE)
  set(CMAKE_CXX_COMPILER_LAUNCHER
      ${CMAKE_COMMAND} -E env CCACHE_BASEDIR=${CMAKE_SOURCE_DIR} CCACHE_NOHASHDIR=1 ${CCACHE})
endif()
find_program(MOLD mold)
if(MOLD)
  # Without separate-code, mold 1.10 makes a program that cannot load if its code ends just short of
  # a page's end.
  add_link_options(-fuse-ld=mold LINKER:-z,separate-code)
endif()
