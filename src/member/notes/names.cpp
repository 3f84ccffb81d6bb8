#include "notes/names.h"

#include <absl/container/flat_hash_map.h>
#include <absl/strings/ascii.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <unicode/normalizer2.h>
#include <unicode/uchar.h>
#include <unicode/uspoof.h>

#include <algorithm>
#include <array>

#include "base/check.h"
#include "notes/utf8.h"

namespace pledger::notes {
namespace {

// Unassigned characters count too, since nobody knows yet what they will look like.
bool has_invisible_character(const icu::UnicodeString& name) {
  for (int32_t i = 0; i < name.length(); i = name.moveIndex32(i, 1)) {
    const UChar32 c = name.char32At(i);
    if (c != ' ' && (!u_isgraph(c) || u_hasBinaryProperty(c, UCHAR_DEFAULT_IGNORABLE_CODE_POINT))) {
      return true;
    }
  }
  return false;
}

}  // namespace

std::array<std::string, 2> appearances_of(const std::string& name) {
  UErrorCode status = U_ZERO_ERROR;
  static const icu::LocalUSpoofCheckerPointer checker(uspoof_open(&status));
  const icu::Normalizer2* folding = icu::Normalizer2::getNFKCCasefoldInstance(status);
  PLEDGER_CHECK(U_SUCCESS(status));
  const auto fold = [&](const icu::UnicodeString& text) {
    return folding->normalize(text, status);
  };
  const auto skeleton = [&](const icu::UnicodeString& text) {
    icu::UnicodeString result;
    return uspoof_getSkeletonUnicodeString(checker.getAlias(), 0, text, result, &status);
  };
  const auto appearance = [&](const icu::UnicodeString& text) -> std::string {
    std::string utf8;
    skeleton(fold(text)).toUTF8String(utf8);
    return absl::StrJoin(absl::StrSplit(utf8, ' ', absl::SkipEmpty()), " ");
  };
  const auto text = icu::UnicodeString::fromUTF8(name);
  std::array appearances{appearance(text), appearance(skeleton(text))};
  PLEDGER_CHECK(U_SUCCESS(status));
  return appearances;
}

Result<> check_name(std::string_view name) {
  if (!name.empty() && name.size() <= kMaxNameBytes && is_utf8(name) && !name.starts_with('.') &&
      !name.starts_with(' ') && !name.ends_with(' ') &&
      std::ranges::none_of(name, [](char c) { return c == '/' || absl::ascii_iscntrl(c); })) {
    return {};
  }
  return fail("bad_name", fmt::format("a member's name is 1 to {} bytes of text, with no slash, "
                                      "leading dot or surrounding spaces",
                                      kMaxNameBytes));
}

Result<> check_new_names(std::span<const std::string> names, std::span<const std::string> taken) {
  absl::flat_hash_map<std::string, const std::string*> seen;
  for (const std::string& name : taken) {
    for (std::string& appearance : appearances_of(name)) seen.emplace(std::move(appearance), &name);
  }
  for (const std::string& name : names) {
    PLEDGER_TRY(check_name(name));
    if (has_invisible_character(icu::UnicodeString::fromUTF8(name))) {
      return fail("bad_name", fmt::format("the name \"{}\" has an invisible character, or a space "
                                          "other than the plain one; type it again",
                                          name));
    }
    for (std::string& appearance : appearances_of(name)) {
      const std::string* other = seen.emplace(std::move(appearance), &name).first->second;
      if (other == &name) continue;
      return fail("bad_name", *other == name
                                  ? "two members are named " + name
                                  : fmt::format("the name \"{}\" looks like \"{}\", so a clerk "
                                                "could take one for the other; choose another",
                                                name, *other));
    }
  }
  return {};
}

}  // namespace pledger::notes
