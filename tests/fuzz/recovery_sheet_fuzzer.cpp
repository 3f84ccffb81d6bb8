// A recovery sheet. A key that is found in it must be written there, in either case.
#include <absl/strings/ascii.h>

#include "base/check.h"
#include "notes/keys.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace pledger;
  const std::string_view sheet = as_text({data, size});
  std::string letters(sheet);
  absl::AsciiStrToLower(&letters);
  std::erase_if(letters, [](unsigned char letter) { return std::isspace(letter) != 0; });
  for (const auto& found : {notes::find_seed(sheet).map(notes::export_seed),
                            notes::find_viewing_key(sheet).map(notes::export_viewing_key)})
    PLEDGER_CHECK(!found || letters.find(*found) != std::string::npos);
  return 0;
}
