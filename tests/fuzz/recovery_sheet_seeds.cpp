// Writes a recovery sheet into a folder.
#include "base/check.h"
#include "base/files.h"
#include "notes/keys.h"

int main(int argc, char** argv) {
  using namespace pledger;
  PLEDGER_CHECK(argc == 2);
  const std::string sheet = "Recovery code:\n" + notes::export_seed({}) + "\n\nViewing key:\n" +
                            notes::export_viewing_key({});
  PLEDGER_CHECK(write_file(std::filesystem::path(argv[1]) / "sheet", as_bytes(sheet)).has_value());
}
