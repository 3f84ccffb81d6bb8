// Stands in for libFuzzer: runs a fuzzer once on each file in a folder.
#include "base/check.h"
#include "base/files.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size);

int main(int argc, char** argv) {
  PLEDGER_CHECK(argc == 2 && !std::filesystem::is_empty(argv[1]));
  for (const auto& file : std::filesystem::directory_iterator(argv[1])) {
    std::fprintf(stderr, "%s\n", file.path().c_str());
    const pledger::Bytes input = pledger::read_file(file.path()).value();
    LLVMFuzzerTestOneInput(input.data(), input.size());
  }
  return 0;
}
