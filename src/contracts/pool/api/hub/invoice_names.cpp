#include "contracts/pool/api/hub/invoice_names.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <re2/re2.h>

#include <algorithm>
#include <set>

#include "iso20022/account.h"
#include "notes/ref.h"

namespace pledger::hub {
namespace {

constexpr size_t kMostWordsInARef = 3;
constexpr size_t kFewestCharacters = 4;  // Of a name that nothing announces: "part 1" names none.

using Words = std::vector<std::string_view>;

// A text such as /INV/7/ROC/12 has codes between slashes. Elsewhere a slash is part of a reference.
Words words_of(std::string_view text) {
  constexpr const char* kEnds = ".-+&*!?'\"$/";
  Words words;
  const absl::string_view whole(text.data(), text.size());
  for (const absl::string_view spaced :
       absl::StrSplit(whole, absl::ByAnyChar(" \n"), absl::SkipEmpty())) {
    const absl::ByAnyChar partings(spaced.front() == '/' ? ",;:#()[]|/" : ",;:#()[]|");
    for (const absl::string_view word : absl::StrSplit(spaced, partings)) {
      const size_t first = word.find_first_not_of(kEnds);
      if (first != word.npos)
        words.emplace_back(word.data() + first, word.find_last_not_of(kEnds) + 1 - first);
    }
  }
  return words;
}

bool has_digit(std::string_view word) { return std::ranges::any_of(word, absl::ascii_isdigit); }
bool is(std::string_view word, const RE2& form) {
  return RE2::FullMatch({word.data(), word.size()}, form);
}

// What the words so far lead a reader to expect of the next number.
enum class Lead : uint8_t { nothing, reference, invoice, further_invoice, end_of_range, other };

Lead lead_after(std::string_view word, Lead before) {
  static const RE2 kInvoice("INVS?|INVOICES?|RECHNUNG(EN)?|FACTUR[AE]S?");
  static const RE2 kNumber("NOS?|NR|NUM|NUMBERS?|REFS?|REFERENCES?|RFB");
  static const RE2 kOther(
      "ORDER|P\\.?O|CONTRACT|CUSTOMER|CLIENT|ACCOUNT|ACCT|ROC|FY|YEAR|USD|PART|TRANCHE|"
      "INSTALL?MENT");
  static const RE2 kAnd("AND|UND|ET|PLUS");
  static const RE2 kRange("TO|THRU|THROUGH|BIS");
  const bool is_in_a_list = before == Lead::further_invoice;
  if (is(word, kInvoice)) return Lead::invoice;
  if (is(word, kNumber)) return before == Lead::nothing || is_in_a_list ? Lead::reference : before;
  if (is_in_a_list && is(word, kAnd)) return before;
  if (is_in_a_list && is(word, kRange)) return Lead::end_of_range;
  return is(word, kOther) ? Lead::other : Lead::nothing;
}

class TextReader {
 public:
  TextReader(const iso20022::Movement& credit, IsALoan is_a_loan)
      : credit_(credit),
        is_a_loan_(is_a_loan),
        text_(absl::AsciiStrToUpper(absl::StrJoin(credit.remittance, "\n"))),
        words_(words_of(text_)) {}

  Result<NamesInText> read() {
    const Result<bool> is_all_a_name = take_name(text_);
    PLEDGER_TRY(is_all_a_name);
    for (size_t at = 0; !*is_all_a_name && at < words_.size();) {
      const Result<size_t> taken = take_words(at);
      PLEDGER_TRY(taken);
      at += *taken;
    }
    return names_;
  }

 private:
  std::string_view word(size_t at) const { return at < words_.size() ? words_[at] : ""; }
  std::string_view span(size_t first, size_t last) const {
    return {words_[first].begin(), words_[last].end()};
  }
  bool begins_a_line(size_t at) const {
    return at == 0 || span(at - 1, at).find('\n') != std::string_view::npos;
  }
  bool ends_a_line(size_t at) const { return at + 1 == words_.size() || begins_a_line(at + 1); }

  // Networks cut long text into lines, even within a word.
  Result<std::optional<std::string>> loan_in(std::string_view piece) const {
    const std::string text(piece);
    const std::set<std::string> spellings{absl::StrReplaceAll(text, {{"\n", ""}}),
                                          absl::StrReplaceAll(text, {{"\n", " "}}),
                                          with_spaces_alone(piece)};
    for (const std::string& spelling : spellings) {
      const auto ref = notes::normalise_ref(spelling).map(notes::plain_ref);
      const Result<bool> is_one = ref ? is_a_loan_(*ref) : false;
      PLEDGER_TRY(is_one);
      if (*is_one) return *ref;
    }
    return std::nullopt;
  }
  static std::string with_spaces_alone(std::string_view piece) {
    std::string spaced;
    for (const std::string_view one : words_of(piece)) (spaced += ' ') += one;
    return spaced.empty() ? spaced : spaced.substr(1);
  }

  Result<bool> take_name(std::string_view piece) {
    return loan_in(piece).map([&](const std::optional<std::string>& ref) {
      if (!ref) return false;
      if (std::ranges::count(names_.refs, *ref) == 0) names_.refs.push_back(*ref);
      if (lead_ == Lead::end_of_range) names_.missing = "the invoices before " + *ref;
      lead_ = Lead::further_invoice;
      return true;
    });
  }

  // The longest run of words that is a loan's name counts. It gives how many it has dealt with.
  Result<size_t> take_words(size_t at) {
    size_t end = std::min(at + kMostWordsInARef, words_.size());
    while (begins_a_line(at) && !ends_a_line(end - 1)) ++end;
    for (size_t last = end - 1; last > at && lead_ != Lead::other; --last) {
      const bool is_a_line = begins_a_line(at) && ends_a_line(last);
      const bool may_end_a_name = has_digit(words_[last]) || begins_a_line(last);
      if (!is_a_line && (last - at >= kMostWordsInARef || !may_end_a_name)) continue;
      const Result<bool> is_name = take_name(span(at, last));
      PLEDGER_TRY(is_name);
      if (!*is_name) continue;
      if (begins_a_line(last)) PLEDGER_TRY(doubt_if_a_loan(span(at, last - 1)));
      return last + 1 - at;
    }
    return take_word(at).map([] { return size_t{1}; });
  }

  Result<> take_word(size_t at) {
    const std::string_view it = words_[at];
    const bool is_a_line = begins_a_line(at) && ends_a_line(at);
    const bool is_led = lead_ != Lead::nothing && lead_ != Lead::other;
    const bool is_dated = has_digit(it) && is_beside_a_month(at);
    const bool is_aside = has_digit(it) && (is_dated || lead_ == Lead::other || is_no_invoice(at));
    const bool stands_out = has_digit(it) && it.size() >= kFewestCharacters;
    if (!is_dated && (is_led || (!is_aside && (stands_out || is_a_line)))) {
      const Result<bool> is_name = take_name(it);
      if (!is_name || *is_name) return is_name.map([](bool) {});
    }
    const Lead lead = std::exchange(lead_, lead_after(it, lead_));
    if (!has_digit(it) || (is_dated && !is_led)) return {};
    if (is_aside) return doubt_if_a_loan(it);
    (is_led && lead != Lead::reference ? names_.missing : names_.stray) = it;
    return {};
  }

  Result<> doubt_if_a_loan(std::string_view piece) {
    return loan_in(piece).map([&](const std::optional<std::string>& ref) {
      if (ref) names_.stray = ref;
    });
  }

  // It is the day or the year of a date such as 4 January 2027 or Jan 4th, 2027.
  bool is_beside_a_month(size_t at) const {
    static const RE2 kMonth(
        "JAN(UARY)?|FEB(RUARY)?|MAR(CH)?|APR(IL)?|MAY|JUNE?|JULY?|AUG(UST)?|SEP(T|TEMBER)?|"
        "OCT(OBER)?|NOV(EMBER)?|DEC(EMBER)?");
    static const RE2 kDay("[0-3]?[0-9](ST|ND|RD|TH)?");
    static const RE2 kYear("20[0-9][0-9]");
    const bool follows_one = is(word(at - 1), kMonth);
    if (is(words_[at], kDay)) return follows_one || is(word(at + 1), kMonth);
    return is(words_[at], kYear) &&
           (follows_one || (is(word(at - 1), kDay) && is(word(at - 2), kMonth)));
  }

  // It is a date, a year, the number of an instalment, or the credit's own amount.
  bool is_no_invoice(size_t at) const {
    static const RE2 kForms(
        R"(20\d\d[-/.][01]?\d[-/.][0-3]?\d|[0-3]?\d[-/.][0-3]?\d[-/.](20)?\d\d|)"
        R"([0-3]?\d-?[A-Z]{3}-?(20)?\d\d|\d/\d\d?|\d\d?(ST|ND|RD|TH|%))");
    static const RE2 kCount(R"(\d\d?)");
    const std::string_view it = words_[at];
    const auto is_a_count = [&](size_t of) {
      return word(of) == "OF" && is(word(of - 1), kCount) && is(word(of + 1), kCount);
    };
    int number = 0;
    int year = 0;
    const bool is_its_year = absl::SimpleAtoi(std::string(it), &number) &&
                             absl::SimpleAtoi(credit_.date.substr(0, 4), &year) &&
                             number >= year - 1 && number <= year + 1;
    return is(it, kForms) || is_a_count(at - 1) || is_a_count(at + 1) || is_its_year ||
           is_in_the_amount(it);
  }

  // An amount has decimals, and may have separators at which its words were parted.
  bool is_in_the_amount(std::string_view it) const {
    static const RE2 kAmount(R"(\d{1,3}([,.]?\d{3})*[.,]\d\d)");
    constexpr const char* kInAnAmount = "0123456789.,";
    const auto at = static_cast<size_t>(it.data() - text_.data());
    const size_t first = text_.find_last_not_of(kInAnAmount, at) + 1;
    const size_t end = std::min(text_.find_first_not_of(kInAnAmount, at), text_.size());
    if (first > at || end < at + it.size()) return false;
    std::string run = text_.substr(first, end - first);
    run.resize(run.find_last_not_of(".,") + 1);
    const auto digits_of = [](const std::string& amount) {
      return absl::StrReplaceAll(amount, {{".", ""}, {",", ""}});
    };
    return is(run, kAmount) && digits_of(run) == digits_of(credit_.money.amount);
  }

  const iso20022::Movement& credit_;
  const IsALoan is_a_loan_;
  const std::string text_;
  const Words words_;
  Lead lead_ = Lead::nothing;
  NamesInText names_;
};

}  // namespace

Result<NamesInText> names_in_text(const iso20022::Movement& credit, IsALoan is_a_loan) {
  return TextReader(credit, is_a_loan).read();
}

bool is_one_text(const std::vector<std::string>& one, const std::vector<std::string>& other) {
  if (iso20022::plain_id(absl::StrJoin(one, "")) == iso20022::plain_id(absl::StrJoin(other, "")))
    return true;
  const std::array texts{absl::AsciiStrToUpper(absl::StrJoin(one, " ")),
                         absl::AsciiStrToUpper(absl::StrJoin(other, " "))};
  Words shorter = words_of(texts[0]);
  Words longer = words_of(texts[1]);
  if (shorter.size() > longer.size()) shorter.swap(longer);
  if (std::ranges::count_if(shorter, has_digit) != std::ranges::count_if(longer, has_digit))
    return false;
  // A cut may fall within the last word.
  if (shorter.size() > 1 && !has_digit(shorter.back()) && std::ranges::any_of(shorter, has_digit))
    shorter.pop_back();
  return shorter.empty() || !std::ranges::search(longer, shorter).empty();
}

}  // namespace pledger::hub
