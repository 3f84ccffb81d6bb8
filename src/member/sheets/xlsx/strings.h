// A cell's text, which may come in runs with different fonts.
#pragma once

#include <vector>

#include "sheets/xlsx/font.h"

namespace pledger::sheets::xlsx {

inline constexpr size_t kMaxRowBytes = 4 << 20;
inline constexpr size_t kMaxSharedBytes = 64 << 20;

struct RichText {
  std::string text;
  Flaws flaws;
  std::vector<std::string> colours;  // Of those runs that have their own.

  // These two take what is inside an `si` or an `is`.
  Then on_start(const Element& element, const Palette& palette);
  void on_end(std::string_view name, const std::string& run);
};

Result<std::vector<RichText>> read_shared_strings(Package& package, const std::string& part,
                                                  const Palette& palette);

// Characters that XML cannot hold are stored as in _x000D_ (ECMA-376 part 1, section 22.9.2.19).
std::string unescaped(const std::string& stored);

}  // namespace pledger::sheets::xlsx
