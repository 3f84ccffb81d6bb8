#include "notes/ref.h"

#include <absl/strings/ascii.h>
#include <unicode/locid.h>
#include <unicode/normalizer2.h>
#include <unicode/uchar.h>
#include <unicode/ustring.h>

#include <algorithm>

#include "base/check.h"

namespace pledger::notes {
namespace {

// Far more than any spelling of a ref that fits, and little enough to refuse at once.
constexpr size_t kMaxSpellingBytes = 4096;

bool is_plain(std::string_view text) { return std::ranges::all_of(text, absl::ascii_isprint); }

bool is_utf8(std::string_view text) {
  UErrorCode status = U_ZERO_ERROR;
  u_strFromUTF8(nullptr, 0, nullptr, text.data(), static_cast<int32_t>(text.size()), &status);
  return status != U_INVALID_CHAR_FOUND;
}

icu::UnicodeString respell(const icu::UnicodeString& text) {
  UErrorCode status = U_ZERO_ERROR;
  const icu::Normalizer2* fold = icu::Normalizer2::getNFKCCasefoldInstance(status);
  const icu::Normalizer2* compose = icu::Normalizer2::getNFKCInstance(status);
  PLEDGER_CHECK(U_SUCCESS(status));
  icu::UnicodeString upper = fold->normalize(text, status);
  return compose->normalize(upper.toUpper(icu::Locale::getRoot()), status).trim();
}

Result<std::string> normalise_unicode(std::string_view text) {
  if (!is_utf8(text)) return fail("bad_ref", "a reference must be UTF-8 text");
  // Raising the case can make a pair that composes, as with a dotless i and an accent.
  const icu::UnicodeString ref = respell(respell(icu::UnicodeString::fromUTF8(
      icu::StringPiece(text.data(), static_cast<int32_t>(text.size())))));
  for (int32_t i = 0; i < ref.length(); ++i) {
    if (u_iscntrl(ref[i])) {
      return fail("bad_ref", "a reference cannot hold line breaks, tabs or control characters");
    }
  }
  std::string utf8;
  return ref.toUTF8String(utf8);
}

auto too_long() {
  return fail("bad_ref", "a reference can be at most " + std::to_string(kMaxRefBytes) + " bytes");
}

}  // namespace

Result<std::string> normalise_ref(std::string_view text) {
  if (text.size() > kMaxSpellingBytes) return too_long();
  Result<std::string> ref =
      is_plain(text) ? absl::AsciiStrToUpper(absl::StripAsciiWhitespace({text.data(), text.size()}))
                     : normalise_unicode(text);
  PLEDGER_TRY(ref);
  if (ref->empty()) return fail("bad_ref", "a request needs a reference");
  if (ref->size() > kMaxRefBytes) return too_long();
  return ref;
}

}  // namespace pledger::notes
