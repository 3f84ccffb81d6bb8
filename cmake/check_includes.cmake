# A script: fails if a source under FOLDER includes a header whose path starts with PATTERN.
# Tests, and the helpers in testing/ folders, may include anything.
file(GLOB_RECURSE sources RELATIVE ${FOLDER} ${FOLDER}/*.cpp ${FOLDER}/*.h)
list(FILTER sources EXCLUDE REGEX "_test\\.cpp$|(^|/)testing/")
foreach(source IN LISTS sources)
  file(STRINGS ${FOLDER}/${source} includes REGEX "^#include [\"<](${PATTERN})/")
  if(includes)
    message(FATAL_ERROR "${FOLDER}/${source} must not have ${includes}")
  endif()
endforeach()
