#include "contracts/pool/files/lookalikes.h"

#include <absl/hash/hash.h>
#include <absl/strings/ascii.h>
#include <fmt/format.h>
#include <re2/re2.h>
#include <unicode/unistr.h>

#include <algorithm>

#include "contracts/pool/rules/wire.h"
#include "notes/likeness.h"
#include "notes/utf8.h"
#include "sheets/text.h"

namespace pledger::sheets {
namespace {

constexpr std::string_view kPutItRight =
    "put its reference right, or state that the row is a different request";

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

Likeness likeness_of(std::string_view text) { return absl::HashOf(notes::skeleton_of(fold(text))); }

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
  add_as_it_is(row, request, other_cells);
  if (const notes::Amount sum = whole_sum_of(request); sum != request.amount)
    add_as_it_is(row, {request.operation, request.ref, sum, request.to}, other_cells);
}

void Lookalikes::add_as_it_is(uint32_t row, const pool::LedgerRequest& request,
                              std::span<const Likeness> other_cells) {
  has_only_stops_ &= request.operation == pool::Operation::stop;
  has_other_cells_ |= !other_cells.empty();
  const Place place{row, request.operation};
  const uint64_t content = content_of(request);
  const auto mark = [&](Role role, uint64_t text) {
    marks_.emplace_back(absl::HashOf(content, role, text), place);
  };
  const std::string ref = notes::plain_ref(request.ref);
  const notes::LikenessKeys keys = notes::keys_of(notes::forms_of(ref));
  contents_.insert(content);
  mark(Role::exact, absl::HashOf(ref));
  for (const uint64_t key : keys.filed) mark(Role::reference, key);
  for (const Likeness other : other_cells) mark(Role::other, other);

  // A list may have been pasted under itself, after a spreadsheet had dropped its zeros.
  for (const uint64_t key : keys.sought) {
    const auto first = firsts_.find(absl::HashOf(content, key));
    if (first == firsts_.end()) continue;
    const auto& [first_row, first_ref] = refs_[first->second];
    problems_.try_emplace(
        place, fmt::format("it may repeat row {}, which has {} and the same {}: {}", first_row,
                           in_quotes(first_ref), what_is_alike(request.operation), kPutItRight));
  }
  for (const uint64_t key : keys.filed)
    firsts_.try_emplace(absl::HashOf(content, key), refs_.size());
  refs_.emplace_back(row, ref);
}

void Lookalikes::finish() {
  std::ranges::sort(marks_);
  firsts_ = {};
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
  for (const uint64_t key : notes::keys_of(notes::forms_of(ref)).sought)
    object(Role::reference, key);
  if (!has_other_cells_) return;
  object(Role::other, likeness_of(ref));
  for (const Likeness other : exponent_forms_of(ref)) object(Role::other, other);
}

std::string Lookalikes::problem_at(Place place) const {
  const auto found = problems_.find(place);
  return found != problems_.end() ? found->second : "";
}

}  // namespace pledger::sheets
