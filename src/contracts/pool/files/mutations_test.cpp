// A confirmed export is changed as later months change one. Each change gives the same requests,
// the changed ones, or a refusal, and the ordinary ones are never refused.
#include <rapidcheck.h>

#include "base/files.h"
#include "contracts/pool/files/reading_test.h"
#include "sheets/csv.h"
#include "sheets/xlsx/workbook.h"

namespace pledger::sheets {
namespace {

using Texts = std::vector<std::string>;

size_t below(size_t count) { return *rc::gen::resize(100, rc::gen::inRange<size_t>(0, count)); }
std::string one_of(const Texts& texts) { return texts[below(texts.size())]; }

struct Example {
  std::string name;
  std::string reference;  // These are headings.
  std::string amount;
  std::string type;
};

void PrintTo(const Example& example, std::ostream* out) { *out << example.name; }

// An example's cells, with what each row truly asks for.
class Export {
 public:
  explicit Export(const Example& example) {
    const Bytes file = read_file(std::string(PLEDGER_EXPORTS "/") + example.name).value();
    const std::string text(as_text(file));
    options.profiles = {read_sheet(file, answering({}, text)).value().profile};
    const TakeRecord keep = [&](const Record& record) {
      rows_.push_back({record.cells});
      return true;
    };
    if (example.name.ends_with(".csv")) {
      read_records(text, ',', keep);
    } else {
      EXPECT_TRUE(xlsx::open_workbook(file).value().at(0).records(keep));
    }
    while (std::ranges::count(rows_.at(top_).cells, example.reference) == 0) ++top_;
    for (Entry& row : rows_) row.cells.resize(rows_[top_].cells.size());
    const auto column = [&](const std::string& heading) -> size_t {
      return std::ranges::find(rows_[top_].cells, heading) - rows_[top_].cells.begin();
    };
    reference_ = column(example.reference);
    amount_ = column(example.amount);
    if (!example.type.empty()) type_ = column(example.type);
    // Every example has these three invoices.
    for (const auto& [ending, amount] :
         {std::pair{"41", "12500.00"}, {"44", "4100.25"}, {"47", "900.00"}}) {
      const auto row = std::ranges::find_if(rows_, [&, ending = ending](const Entry& each) {
        return each.cells[reference_].find(ending) != std::string::npos;
      });
      row->request = fmt::format("draw {} {}", row->cells[reference_], amount);
    }
  }

  void change_as_usual() {
    switch (below(5)) {
      case 0:
        add_invoice();
        break;
      case 1:
        insert_note(top_ + 2 + below(rows_.size() - top_ - 1), "", 0);
        break;
      case 2:
        insert_note(0, one_of({"Drawdowns April 2027", "Page 1 of 1", ""}), 0);
        break;
      case 3:
        separator_ = kSeparators.at(below(kSeparators.size()));
        break;
      default:
        is_reversed_ = !is_reversed_;
    }
  }

  void change_the_meaning() {
    const size_t kind = below(7);
    if (kind == 0) {
      insert_note(below(rows_.size() + 1),
                  one_of({"Summat tuhansina", "Amounts in EUR", "$'000", "Mitätöidyt laskut"}),
                  below(2) == 0 ? 0 : amount_);
      must_be_refused = true;
    } else if (kind == 1) {
      rows_[top_].cells[amount_] += one_of({" (tuhansina)", " EUR", " €", " 000"});
      must_be_refused = true;
    } else if (Entry& row = add_invoice(); kind == 2 && type_) {
      row.cells[*type_] = one_of({"Payment", "Refund", "Estimate", "Hyvitys", "DZ", "7"});
      row.request = "";
    } else if (kind == 3) {
      row.cells[reference_].insert(0, one_of({"CN-", "GS", "退"}));
      row.request = "";
    } else if (kind == 4) {
      for (Entry& each : rows_) each.cells.emplace_back();
      rows_[top_].cells.back() = "Remarks";
      row.cells.back() = one_of({"Refund", "maksettu 3.5.", "已付款"});
      row.request = "";
    } else {
      row.cells[reference_] = one_of({"Total 17001", "Balance C-1001", "Yhteensä 4417", ""});
      row.request = "";
    }
  }

  std::string file() const {
    std::string text;
    for (Entry row : rows_) {
      if (is_reversed_) std::ranges::reverse(row.cells);
      for (const std::string& cell : row.cells) text += fmt::format("\"{}\"{}", cell, separator_);
      text.back() = '\n';
    }
    return text;
  }

  Texts requests() const {
    Texts all;
    for (const Entry& row : rows_) {
      if (!row.request.empty()) all.push_back(row.request);
    }
    return all;
  }

  ReadOptions options;
  bool must_be_refused = false;

 private:
  struct Entry {
    Texts cells;
    std::string request;
  };

  void insert_note(size_t at, const std::string& text, size_t column) {
    Entry note{Texts(rows_[top_].cells.size())};
    note.cells[column] = text;
    rows_.insert(rows_.begin() + at, note);
    top_ += at <= top_;
  }

  // It follows the last invoice, so all the totals under it grow.
  Entry& add_invoice() {
    size_t at = rows_.size();
    while (rows_[at - 1].request.empty()) --at;
    Entry row = rows_[at - 1];
    const notes::Amount amount{int64_t(1 + below(9'999'999))};
    std::string& reference = row.cells[reference_];
    reference.replace(reference.rfind(std::to_string(last_)), 2, std::to_string(last_ + 1));
    ++last_;
    row.cells[amount_] = to_string(amount);
    row.request = fmt::format("draw {} {}", reference, to_string(amount));
    for (Entry& total : std::span(rows_).subspan(at)) {
      const auto before = parse_total(total.cells[amount_]);
      if (before) total.cells[amount_] = to_string(*before + amount);
    }
    return *rows_.insert(rows_.begin() + at, row);
  }

  std::vector<Entry> rows_;
  size_t top_ = 0;
  size_t reference_ = 0;
  size_t amount_ = 0;
  std::optional<size_t> type_;
  int last_ = 47;  // The end of the last invoice's number.
  char separator_ = ',';
  bool is_reversed_ = false;
};

class Mutations : public ::testing::TestWithParam<Example> {};

TEST_P(Mutations, GiveTheTrueRequestsOrARefusal) {
  const Export confirmed(GetParam());
  EXPECT_TRUE(rc::check([&] {
    Export later = confirmed;
    for (size_t changes = below(6); changes > 0; --changes) later.change_as_usual();
    RC_LOG() << later.file() << asked(later.file(), later.options);
    RC_ASSERT(read(later.file(), later.options) == later.requests());

    later.change_the_meaning();
    later.options.leaves_out_bad_rows = true;
    RC_LOG() << later.file();
    if (code_of(later.file(), later.options) == "accepted") {
      RC_ASSERT(!later.must_be_refused);
      RC_ASSERT(read(later.file(), later.options) == later.requests());
    }
  }));
}

INSTANTIATE_TEST_SUITE_P(
    Exports, Mutations,
    ::testing::Values(
        Example{"dynamics.xlsx", "Document No.", "Remaining Amount", "Document Type"},
        Example{"netsuite.csv", "Document Number", "Open Balance", "Transaction Type"},
        Example{"quickbooks.csv", "Num", "Open Balance", "Transaction Type"},
        Example{"sap.xlsx", "Document Number", "Amount in local currency", "Document Type"},
        Example{"tally.xlsx", "Ref. No.", "Pending"},
        Example{"xero.csv", "InvoiceNumber", "InvoiceAmountDue", "Status"}),
    [](const auto& info) { return info.param.name.substr(0, info.param.name.find('.')); });

}  // namespace
}  // namespace pledger::sheets
