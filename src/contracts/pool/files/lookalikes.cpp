#include "contracts/pool/files/lookalikes.h"

#include <absl/hash/hash.h>
#include <absl/strings/ascii.h>
#include <fmt/format.h>
#include <re2/re2.h>
#include <unicode/normalizer2.h>
#include <unicode/unistr.h>
#include "contracts/pool/rules/wire.h"

#include <algorithm>

#include "base/check.h"
#include "notes/spelling.h"
#include "notes/utf8.h"
#include "sheets/text.h"

namespace pledger::sheets {
namespace {

constexpr size_t kDigitsThatSpreadsheetsKeep = 15;
constexpr std::string_view kPutItRight =
    "put its reference right, or state that the row is a different request";

// Runs of digits stay apart, so that 1-11 is not like 11-1.
std::string skeleton_of(const std::string& folded) {
  static const RE2 kDecimal(R"([^\pL\d]*0*(\d+)[.,](\d*?)0*[^\pL\d]*)");
  std::string kept;
  if (std::string decimals; RE2::FullMatch(folded, kDecimal, &kept, &decimals)) {
    return decimals.empty() ? kept : kept + "," + decimals;
  }
  bool is_in_number = false;
  for (size_t at = 0; at < folded.size(); ++at) {
    const char next = folded[at];
    if (!absl::ascii_isdigit(next)) {
      is_in_number = false;
      if (absl::ascii_isalpha(next)) kept += next;
    } else if (is_in_number || next != '0' || !absl::ascii_isdigit(folded[at + 1])) {
      if (!is_in_number && !kept.empty() && absl::ascii_isdigit(kept.back())) kept += '.';
      is_in_number = true;
      kept += next;
    }
  }
  return kept.empty() ? folded : kept;
}

// A cell's format may have added the text around any of these.
std::vector<Likeness> numbers_in(const std::string& ref) {
  static const RE2 kNumber(R"((\d{3,}))");
  static const RE2 kOnlyShortNumber(R"(\D+(\d\d?)\D*)");
  static const RE2 kInstalment(R"([1-9]\d*[-./ ]?[A-Z\d]{1,2})");  // 4417-2 follows 4417.
  std::vector<Likeness> numbers;
  if (RE2::FullMatch(ref, kInstalment)) return numbers;
  if (std::string only; RE2::FullMatch(ref, kOnlyShortNumber, &only)) return {likeness_of(only)};
  re2::StringPiece rest = ref;
  for (std::string number; RE2::FindAndConsume(&rest, kNumber, &number);) {
    numbers.push_back(likeness_of(number));
  }
  return numbers;
}

// How Excel and LibreOffice save a long number that its column is too narrow for.
std::vector<Likeness> exponent_forms_of(const std::string& ref) {
  static const RE2 kLong(R"(0*([1-9]\d{11,30}))");
  static const RE2 kNeedlessZeros(R"(\.?0*E)");
  double number = 0;
  if (!RE2::FullMatch(ref, kLong, &number)) return {};
  std::string general = fmt::format("{:.5E}", number);
  RE2::Replace(&general, kNeedlessZeros, "E");
  return {likeness_of(general), likeness_of(fmt::format("{:.2E}", number))};
}

// Without its prefix, its accents or its punctuation, and as its digits alone.
std::vector<Likeness> stripped_forms_of(const std::string& ref) {
  static const RE2 kSeveralNumbers(R"(\d\D+\d)");
  std::string text = ref;
  static const RE2 kFromFirstDigit(R"(\D+(\d.*\D.*))");
  static const RE2 kAfterFirstWord(R"(\pL+[^\pL\d]+(\pL.*\d{3}.*))");
  std::vector<Likeness> forms;
  for (const RE2* prefixed : {&kFromFirstDigit, &kAfterFirstWord}) {
    if (std::string rest; RE2::FullMatch(ref, *prefixed, &rest)) forms.push_back(likeness_of(rest));
  }
  if (!std::ranges::all_of(ref, absl::ascii_isascii)) {
    UErrorCode status = U_ZERO_ERROR;
    const icu::Normalizer2* splitter = icu::Normalizer2::getNFDInstance(status);
    PLEDGER_CHECK(U_SUCCESS(status));
    text.clear();
    splitter->normalize(icu::UnicodeString::fromUTF8(ref), status).toUTF8String(text);
    std::erase_if(text, std::not_fn(absl::ascii_isascii));
    if (std::ranges::any_of(text, absl::ascii_isalnum)) forms.push_back(likeness_of(text));
  }
  if (!RE2::PartialMatch(ref, kSeveralNumbers)) return forms;
  for (const auto is_kept : {absl::ascii_isalnum, absl::ascii_isdigit}) {
    std::erase_if(text, std::not_fn(is_kept));
    forms.push_back(likeness_of(text));
  }
  return forms;
}

// What else a spreadsheet may make of a reference. Different references may have the same remains,
// so these are compared only with whole references.
std::vector<Likeness> remains_of(const std::string& ref) {
  static const RE2 kGrouped(R"((\d+(?:[,. ']\d{3})+)(?:[.,]00?)?)");
  static const RE2 kWhole(R"(0*(\d+))");
  std::string digits;
  if (RE2::FullMatch(ref, kGrouped, &digits)) {
    std::erase_if(digits, std::not_fn(absl::ascii_isdigit));
    return {likeness_of(digits)};
  }
  if (!RE2::FullMatch(ref, kWhole, &digits)) {
    std::vector<Likeness> remains = numbers_in(ref);
    std::ranges::copy(stripped_forms_of(ref), std::back_inserter(remains));
    return remains;
  }
  if (digits.size() <= kDigitsThatSpreadsheetsKeep) return {};
  // Excel cuts a long number off, and LibreOffice rounds it.
  const std::string zeros(digits.size() - kDigitsThatSpreadsheetsKeep, '0');
  const uint64_t kept = std::stoull(digits.substr(0, kDigitsThatSpreadsheetsKeep));
  const uint64_t rounded = kept + (digits[kDigitsThatSpreadsheetsKeep] >= '5' ? 1 : 0);
  return {likeness_of(std::to_string(kept) + zeros), likeness_of(std::to_string(rounded) + zeros)};
}

std::string read_as(const std::string& bytes, const char* encoding) {
  std::string text;
  return icu::UnicodeString(bytes.c_str(), encoding).toUTF8String(text);
}

// None if the encoding lacks one of its characters, for which ICU writes Ctrl-Z.
std::optional<std::string> written_in(const icu::UnicodeString& text, const char* encoding) {
  constexpr size_t kMostBytesForAUnit = 4;
  std::string bytes(text.length() * kMostBytesForAUnit, '\0');
  bytes.resize(text.extract(0, text.length(), bytes.data(), bytes.size(), encoding));
  return bytes.find('\x1A') == bytes.npos ? std::optional(bytes) : std::nullopt;
}

std::string_view what_is_alike(pool::Operation operation) {
  return has_amount(operation) ? "amount" : "counterparty";
}

uint64_t content_of(const pool::LedgerRequest& request) {
  return absl::HashOf(request.operation, request.amount.cents, request.to);
}

}  // namespace

Likeness likeness_of(std::string_view text) { return absl::HashOf(skeleton_of(fold(text))); }

std::vector<Likeness> likenesses_in_other_encodings(const std::string& reference) {
  if (std::ranges::all_of(reference, absl::ascii_isascii)) return {};
  std::vector<Likeness> found;
  // This one holds in any encoding, even if bytes were lost.
  std::string ascii = reference;
  std::ranges::replace_if(ascii, std::not_fn(absl::ascii_isascii), '?');
  if (std::ranges::any_of(ascii, absl::ascii_isalnum)) found.push_back(likeness_of(ascii));
  const auto wide = icu::UnicodeString::fromUTF8(reference);
  for (const char* page : {"windows-1252", "windows-1250", "windows-1251", "macintosh"}) {
    found.push_back(likeness_of(read_as(reference, page)));
    const auto bytes = written_in(wide, page);
    if (bytes && notes::is_utf8(*bytes)) found.push_back(likeness_of(*bytes));
  }
  // Windows-1252 shows some bytes as digits or letters of ASCII, as it shows "ł" as "³". Either
  // upload may have been the one that was read so.
  const auto as_western = written_in(wide, "windows-1252");
  for (const char* page : {"windows-1250", "iso-8859-2", "windows-1251", "windows-1253",
                           "windows-1254", "windows-1256", "windows-1257", "windows-874",
                           "macintosh", "ibm850", "shift_jis", "gbk", "big5", "euc-kr"}) {
    if (const auto bytes = written_in(wide, page)) {
      found.push_back(likeness_of(read_as(*bytes, "windows-1252")));
    }
    if (as_western) found.push_back(likeness_of(read_as(*as_western, page)));
  }
  std::ranges::sort(found);
  found.erase(std::ranges::unique(found).begin(), found.end());
  return found;
}

void Lookalikes::add(uint32_t row, const pool::LedgerRequest& request,
                     std::span<const Likeness> other_cells) {
  if (is_answer(request.operation)) return;  // It cannot take effect twice.
  has_only_stops_ &= request.operation == pool::Operation::stop;
  const Place place{row, request.operation};
  const uint64_t content = content_of(request);
  const auto mark = [&](Role role, uint64_t text) {
    marks_.emplace_back(absl::HashOf(content, role, text), place);
  };
  const std::string ref = notes::plain_ref(request.ref);
  const Likeness likeness = likeness_of(ref);
  contents_.insert(content);
  mark(Role::exact, absl::HashOf(ref));
  mark(Role::reference, likeness);
  const std::vector<Likeness> remains = remains_of(ref);
  for (const Likeness other : remains) mark(Role::other, other);
  for (const Likeness other : other_cells) mark(Role::other, other);

  const auto object_to_row = [&](size_t first) {
    const auto& [first_row, first_ref] = refs_[first];
    problems_[place] =
        fmt::format("it may repeat row {}, which has {} and the same {}: {}", first_row,
                    in_quotes(first_ref), what_is_alike(request.operation), kPutItRight);
  };
  // What would be asked of two requests is asked of two rows. Only the grouping of their digits
  // keeps these apart, so a file has few of them unless it was made to be slow.
  constexpr size_t kMostGroupings = 64;
  auto& spellings = spellings_[absl::HashOf(content, notes::letters_and_digits(ref))];
  for (const uint32_t first : spellings) {
    if (notes::are_spelt_alike(ref, refs_[first].second)) object_to_row(first);
  }
  const auto own = static_cast<uint32_t>(refs_.size());
  refs_.emplace_back(row, ref);
  if (spellings.size() < kMostGroupings) spellings.push_back(own);

  // A list may have been pasted under itself, after a spreadsheet had dropped its zeros. One file
  // has one encoding, so here a letter that differs is meant to.
  static const RE2 kPlain(R"([\d.,]+|\d[-\d]*|[A-Z][-A-Z\d./ _]*\d)");
  if (!RE2::FullMatch(ref, kPlain)) return;
  const auto object_to = [&](Role role, Likeness text) {
    const auto first = firsts_.find(absl::HashOf(content, role, text));
    if (first != firsts_.end()) object_to_row(first->second);
  };
  for (const Likeness other : remains) object_to(Role::reference, other);
  object_to(Role::other, likeness);
  object_to(Role::reference, likeness);
  firsts_.try_emplace(absl::HashOf(content, Role::reference, likeness), own);
  for (const Likeness other : remains) {
    firsts_.try_emplace(absl::HashOf(content, Role::other, other), own);
  }
}

void Lookalikes::finish() {
  std::ranges::sort(marks_);
  firsts_ = {};
  spellings_ = {};
  refs_ = {};
}

std::span<const Lookalikes::Mark> Lookalikes::find(const pool::LedgerRequest& request, Role role,
                                                   uint64_t text) const {
  return std::ranges::equal_range(marks_, absl::HashOf(content_of(request), role, text), {},
                                  &Mark::first);
}

void Lookalikes::compare(const pool::LedgerRequest& known) {
  compare_as_it_is(known);
  if (known.details.empty()) return;
  // A row may give a payback's whole wire.
  compare_as_it_is({known.operation, known.ref, whole_sum_of(known), known.to});
}

void Lookalikes::compare_as_it_is(const pool::LedgerRequest& known) {
  if (!contents_.contains(content_of(known))) return;
  const std::string ref = notes::plain_ref(known.ref);
  for (const auto& [key, place] : find(known, Role::exact, absl::HashOf(ref)))
    problems_[place] = "";
  const auto object = [&](Role role, Likeness likeness) {
    for (const auto& [key, place] : find(known, role, likeness)) {
      if (problems_.contains(place)) continue;
      problems_[place] = fmt::format(
          "it may repeat the {} {}, which was entered before with the same {}: {}",
          to_string(known.operation), in_quotes(ref), what_is_alike(known.operation), kPutItRight);
    }
  };
  const Likeness likeness = likeness_of(ref);
  object(Role::reference, likeness);
  object(Role::other, likeness);
  for (const Likeness other : remains_of(ref)) object(Role::reference, other);
  for (const Likeness other : exponent_forms_of(ref)) object(Role::other, other);
}

std::string Lookalikes::problem_at(Place place) const {
  const auto found = problems_.find(place);
  return found != problems_.end() ? found->second : "";
}

}  // namespace pledger::sheets
