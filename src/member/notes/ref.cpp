#include "notes/ref.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <unicode/locid.h>
#include <unicode/normalizer2.h>
#include <unicode/uchar.h>
#include <unicode/uniset.h>

#include <algorithm>

#include "base/check.h"
#include "notes/utf8.h"

namespace pledger::notes {
namespace {

// Far more than any spelling of a ref that fits, and little enough to refuse at once.
constexpr size_t kMaxSpellingBytes = 4096;

bool is_plain(std::string_view text) { return std::ranges::all_of(text, absl::ascii_isprint); }

// A ref's marker is made from its normal form, so that form must never change. It is the one of
// Unicode 15.0. Unicode promises that the normalisation and case folding of an assigned character
// are stable, but a later version assigns new characters, and may give an old letter a new capital.
// So characters that 15.0 did not have are left as they are, and are never produced.
static_assert(U_ICU_VERSION_MAJOR_NUM >= 72, "references need the data of Unicode 15.0");

const icu::UnicodeSet& known_characters() {
  static const icu::UnicodeSet kKnown = [] {
    UErrorCode status = U_ZERO_ERROR;
    // The ranges were reserved as invisible, so 15.0 drops them although they were unassigned.
    icu::UnicodeSet known(uR"([[:age=15.0:]\u2065\uFFF0-\uFFF8\U000E0000-\U000E0FFF])", status);
    PLEDGER_CHECK(U_SUCCESS(status));
    known.freeze();
    return known;
  }();
  return kKnown;
}

icu::UnicodeString in_capitals(const icu::UnicodeString& text) {
  icu::UnicodeString capitals;
  for (int32_t at = 0; at < text.length(); at = text.moveIndex32(at, 1)) {
    const icu::UnicodeString letter(text.char32At(at));
    const auto capital = icu::UnicodeString(letter).toUpper(icu::Locale::getRoot());
    capitals += known_characters().containsAll(letter + capital) ? capital : letter;
  }
  return capitals;
}

icu::UnicodeString respell(const icu::UnicodeString& text) {
  UErrorCode status = U_ZERO_ERROR;
  const icu::Normalizer2* fold = icu::Normalizer2::getNFKCCasefoldInstance(status);
  const icu::Normalizer2* compose = icu::Normalizer2::getNFKCInstance(status);
  PLEDGER_CHECK(U_SUCCESS(status));
  const auto apply = [&](const icu::Normalizer2& form, const icu::UnicodeString& source) {
    icu::UnicodeString result;
    icu::FilteredNormalizer2(form, known_characters()).normalize(source, result, status);
    return result;
  };
  return apply(*compose, in_capitals(apply(*fold, text))).trim();
}

auto too_long() {
  return fail("bad_ref",
              "too long: a reference can be at most " + std::to_string(kMaxRefBytes) + " bytes");
}

// Respelling is slow, and quadratic in a run of combining marks. It keeps every part of every
// character but spaces, and no character has more than two parts for each of its bytes.
bool cannot_fit(const icu::UnicodeString& text) {
  UErrorCode status = U_ZERO_ERROR;
  const icu::Normalizer2* fold = icu::Normalizer2::getNFKCCasefoldInstance(status);
  PLEDGER_CHECK(U_SUCCESS(status));
  size_t parts = 0;
  for (int32_t at = 0; at < text.length(); at = text.moveIndex32(at, 1)) {
    icu::UnicodeString split;
    if (!fold->getDecomposition(text.char32At(at), split)) split = text.char32At(at);
    parts += split.trim().countChar32();
    if (parts > 2 * kMaxRefBytes) return true;
  }
  return false;
}

Result<std::string> normalise_unicode(std::string_view text) {
  if (!is_utf8(text)) return fail("bad_ref", "a reference must be UTF-8 text");
  const auto spelling = icu::UnicodeString::fromUTF8(
      icu::StringPiece(text.data(), static_cast<int32_t>(text.size())));
  if (cannot_fit(spelling)) return too_long();
  // Raising the case can make a pair that composes, as with a dotless i and an accent.
  const icu::UnicodeString ref = respell(respell(spelling));
  for (int32_t i = 0; i < ref.length(); ++i) {
    if (u_iscntrl(ref[i]) && known_characters().contains(ref[i])) {
      return fail("bad_ref", "a reference cannot hold line breaks, tabs or control characters");
    }
  }
  std::string utf8;
  return ref.toUTF8String(utf8);
}

// A Japanese keyboard's hyphen key types "ー". After kana it is part of a word, but after a Latin
// letter or a digit it can only be meant as a hyphen.
void replace_long_vowel_marks(std::string& ref) {
  constexpr std::string_view kMark = "\u30FC";
  for (size_t at = ref.find(kMark, 1); at != std::string::npos; at = ref.find(kMark, at + 1)) {
    if (absl::ascii_isalnum(ref[at - 1])) ref.replace(at, kMark.size(), "-");
  }
}

// What `ref` holds inside one guard, or all of it if it has none.
std::string_view inside_guard(std::string_view ref) {
  if (ref.size() > 3 && ref.starts_with("=\"") && ref.ends_with('"')) {
    return ref.substr(2, ref.size() - 3);
  }
  for (const std::string_view mark : {"'", "’", "‘"}) {
    if (ref.size() > mark.size() && ref.starts_with(mark)) return ref.substr(mark.size());
  }
  return ref;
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

std::string plain_ref(std::string ref) {
  if (!is_plain(ref)) {
    // Normalising has already turned the other hyphens and dashes into these.
    for (const char* dash : {"\u02D7", "\u2010", "\u2012", "\u2013", "\u2014", "\u2015", "\u2043",
                             "\u2212", "\u2500", "\u2796"}) {
      absl::StrReplaceAll({{dash, "-"}}, &ref);
    }
    replace_long_vowel_marks(ref);
  }
  while (inside_guard(ref).size() < ref.size()) {
    Result<std::string> inside = normalise_ref(inside_guard(ref));
    if (!inside) break;
    ref = std::move(*inside);
  }
  return ref;
}

std::string letters_and_digits(std::string ref) {
  const auto text = icu::UnicodeString::fromUTF8(plain_ref(std::move(ref)));
  icu::UnicodeString kept;
  for (int32_t at = 0; at < text.length(); at = text.moveIndex32(at, 1)) {
    const UChar32 next = text.char32At(at);
    const bool is_parting = (U_GET_GC_MASK(next) & (U_GC_P_MASK | U_GC_Z_MASK)) != 0;
    if (!is_parting || !known_characters().contains(next)) kept += next;
  }
  std::string utf8;
  return kept.toUTF8String(utf8);
}

}  // namespace pledger::notes
