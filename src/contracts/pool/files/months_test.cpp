// Seeded series of monthly exports, whose unit, locale, title, sheet, numbers and columns change.
#include <fmt/ranges.h>

#include <nlohmann/json.hpp>
#include <random>

#include "contracts/pool/files/reading_test.h"
#include "contracts/pool/rules/details_json.h"
#include "sheets/xlsx/zipped_test.h"

namespace pledger::sheets::months_test {
namespace {

using Strings = std::vector<std::string>;

constexpr uint32_t kSeries = 40;
constexpr int kMonths = 8;

std::string workbook_of(const std::vector<Strings>& rows, const std::string& name) {
  std::string data;
  for (const Strings& row : rows) {
    data += "<row>";
    for (const std::string& cell : row)
      data += fmt::format(R"(<c t="inlineStr"><is><t>{}</t></is></c>)", cell);
    data += "</row>";
  }
  return zipped(
      {{"_rels/.rels", R"(<r><Relationship Id="a" Type="x/officeDocument" Target="w.xml"/></r>)"},
       {"_rels/w.xml.rels", R"(<r><Relationship Id="1" Type="x/worksheet" Target="1.xml"/></r>)"},
       {"w.xml", fmt::format(R"(<w><sheet name="{}" r:id="1"/></w>)", name)},
       {"1.xml", "<worksheet><sheetData>" + data + "</sheetData></worksheet>"}});
}

Strings payments_in(const Sheet& sheet) {
  Strings payments;
  for (const auto& [number, request] : sheet.rows) {
    if (request.operation != pool::Operation::pay) continue;
    payments.push_back(
        fmt::format("{} {} {}", request.ref, to_string(request.amount),
                    details_json(pool::unpack_details(request.details).value()).value("due", "")));
  }
  return payments;
}

enum class Damage : uint8_t { none, no_reference, signed_amount, cell_too_many };

// One month's export, and a clerk who knows what it means.
class Month {
 public:
  explicit Month(uint32_t seed) : random_(seed), next_number_(9'975 + below(20)) { advance(); }

  void advance() {
    for (uint32_t* trait : {&unit_, &locale_, &sheet_, &extra_column_}) {
      if (below(3) == 0) *trait = below(12);
    }
    is_of_bills_ = !documents_.empty() && below(5) == 0;
    documents_.clear();
    for (int count = 0; count < 4; ++count) add(next_number_++);
    if (below(2) == 0) add(kFirstCreditNote + below(50));
  }

  bool is_of_bills() const { return is_of_bills_; }
  bool is_workbook() const { return sheet_ % 2 == 1; }
  std::string first_reference() const { return std::to_string(documents_[0].number); }

  // Any damage is to the first invoice.
  std::string file(Damage damage = Damage::none) const {
    const char* kind = is_of_bills_ ? "Bills" : "Invoices";
    std::vector<Strings> rows{{"Alder Exports"},
                              {is_workbook() ? "" : fmt::format("Open {}", kind)},
                              {unit_ % 4 == 0 ? "" : "Amounts in " + unit()},
                              {"Num", "Counterparty", "Customer", "Amount", "Due Date"}};
    if (extra_column_ % 2 == 1) rows.back().emplace_back("Order");
    for (const Document& each : documents_) {
      rows.push_back({std::to_string(each.number), "bank", "Birch Ltd", std::to_string(each.amount),
                      date_of(each)});
      if (extra_column_ % 2 == 1) rows.back().push_back(fmt::format("PO-{}", each.number));
    }
    Strings& first = rows[kFirstRow - 1];
    if (damage == Damage::no_reference) first[0] = "#REF!";
    if (damage == Damage::signed_amount) first[3].insert(0, "+");
    if (damage == Damage::cell_too_many) first.emplace_back("urgent");
    if (is_workbook()) return workbook_of(rows, kind);
    std::string text;
    for (const Strings& row : rows)
      text += fmt::format("{}\n", fmt::join(row, locale_ % 3 == 1 ? ";" : ","));
    return text;
  }

  Strings meant() const {
    Strings payments;
    for (const Document& each : documents_) {
      if (is_of_bills_ || each.number >= kFirstCreditNote) continue;
      constexpr std::array<uint64_t, 4> kCents{100, 100, 100'000, 1};
      const uint64_t cents = each.amount * kCents.at(unit_ % 4);
      payments.push_back(fmt::format("{} {}.{:02} 2028-{:02}-{:02}", each.number, cents / 100,
                                     cents % 100, each.month, each.day));
    }
    return payments;
  }

  // None if the clerk cannot truthfully confirm the file.
  std::optional<Sheet> upload(const std::string& file, ReadOptions options) const {
    options.operation = "draw-and-pay";
    auto sheet = read_sheet(as_bytes(file), options);
    if (sheet) return *sheet;
    if (is_of_bills_) return std::nullopt;
    options.confirmation.code = sheet.error().questions.code;
    size_t number = 0;
    for (const Question& question : sheet.error().questions.list) {
      options.confirmation.answers[++number] = answer_to(question);
    }
    sheet = read_sheet(as_bytes(file), options);
    return sheet ? std::optional(*sheet) : std::nullopt;
  }

 private:
  static constexpr uint32_t kFirstCreditNote = 70'001;
  static constexpr uint32_t kFirstRow = 5;

  struct Document {
    uint32_t number = 0;
    uint32_t amount = 0;
    uint32_t month = 0;
    uint32_t day = 0;
  };

  uint32_t below(uint32_t bound) { return random_() % bound; }
  void add(uint32_t number) {
    documents_.push_back({number, 1'000 + below(8'000), 1 + below(12), 1 + below(14)});
  }
  std::string unit() const {
    return std::array{"dollars", "dollars", "thousands", "cents"}.at(unit_ % 4);
  }

  std::string date_of(const Document& each) const {
    return std::array{fmt::format("{}/{}/2028", each.month, each.day),
                      fmt::format("{:02}.{:02}.2028", each.day, each.month),
                      fmt::format("28-{:02}-{:02}", each.month, each.day)}
        .at(locale_ % 3);
  }

  std::string answer_to(const Question& question) const {
    const auto credits = std::ranges::count_if(question.rows, [&](uint32_t row) {
      return documents_.at(row - kFirstRow).number >= kFirstCreditNote;
    });
    Strings truths{unit(), std::array{"month-first", "day-first", "year-first"}.at(locale_ % 3),
                   kYes};
    if (credits == 0) truths.emplace_back(kEnter);
    if (credits == std::ssize(question.rows)) truths.emplace_back(kSkip);
    const auto found = std::ranges::find_first_of(truths, question.choices);
    return found != truths.end() ? *found : "";
  }

  std::mt19937 random_;
  uint32_t next_number_;
  uint32_t unit_ = 0;
  uint32_t locale_ = 0;
  uint32_t sheet_ = 0;
  uint32_t extra_column_ = 0;
  bool is_of_bills_ = false;
  std::vector<Document> documents_;
};

TEST(Months, AFileGivesTheSameRequestsWithAProfileAsWithATruthfulClerkAndNone) {
  size_t entered = 0;
  for (uint32_t seed = 0; seed < kSeries; ++seed) {
    ReadOptions known;
    Month month(seed);
    for (int number = 0; number < kMonths; ++number, month.advance()) {
      SCOPED_TRACE(fmt::format("seed {}, month {}", seed, number));
      const std::string file = month.file();
      const std::optional<Sheet> fresh = month.upload(file, {});
      const std::optional<Sheet> sheet = month.upload(file, known);
      ASSERT_TRUE(sheet || !fresh);
      if (!sheet) continue;
      ASSERT_EQ(payments_in(*sheet), month.meant());
      ASSERT_EQ(payments_in(fresh.value_or(*sheet)), month.meant());
      std::erase_if(known.profiles,
                    [&](const Profile& old) { return old.headings == sheet->profile.headings; });
      known.profiles.push_back(sheet->profile);
      ReadOptions stated = known;
      if (other_unit_of(known.profiles, sheet->profile.headings)) stated.unit = sheet->unit;
      const auto again = read_sheet(as_bytes(file), stated);
      ASSERT_TRUE(again) << asked(file, known);
      ASSERT_EQ(payments_in(*again), month.meant());
      ++entered;
    }
  }
  EXPECT_GT(entered, kSeries * kMonths / 2);
}

// The left-out row of a result, in which the clerk has put right only what its reason names.
std::string corrected(const BadRow& bad, const std::string& reference) {
  const nlohmann::json row = left_out_json(bad);
  std::string amount = row["amount"];
  amount.erase(0, amount.find_first_not_of("'+"));
  return fmt::format(
      "row,operation,reference,counterparty,amount,status,reason,receipt,due\n"
      "{},{},{},bank,{},,,,{}\n",
      bad.number, row.value("operation", ""), reference, amount,
      row["details"].is_null() ? "" : row["details"].value("due", ""));
}

TEST(Months, ACorrectedResultGivesTheRequestsThatItsSourceMeantOrIsRefused) {
  size_t entered = 0;
  size_t refused = 0;
  for (uint32_t seed = 0; seed < kSeries; ++seed) {
    Month month(seed);
    month.advance();
    for (const Damage damage :
         {Damage::no_reference, Damage::signed_amount, Damage::cell_too_many}) {
      if (month.is_of_bills() || (damage == Damage::cell_too_many && month.is_workbook())) continue;
      SCOPED_TRACE(fmt::format("seed {}, damage {}", seed, int(damage)));
      const std::optional<Sheet> sheet =
          month.upload(month.file(damage),
                       {.leaves_out_bad_rows = true, .mapping = {{"reference_column", "Num"}}});
      if (!sheet) continue;
      const std::string result = corrected(sheet->left_out.at(0), month.first_reference());
      const auto again = read_sheet(as_bytes(result), {});
      ++(again ? entered : refused);
      if (again) {
        ASSERT_THAT(payments_in(*again), ElementsAre(month.meant()[0])) << result;
      } else {
        ASSERT_THAT(again.error().bad_rows, ElementsAre(is_bad(2, "put it right in that file")));
      }
    }
  }
  EXPECT_GT(entered, kSeries / 2);
  EXPECT_GT(refused, 0);
}

}  // namespace
}  // namespace pledger::sheets::months_test
