// The columns that give a request's details, such as its due date. Each counts only in the rows
// whose operation takes it, so to the rest of the reader they are columns that it ignores.
#pragma once

#include "contracts/pool/files/sheet.h"

namespace pledger::sheets {

class DetailColumns {
 public:
  struct Read {
    std::vector<StatedDetail> stated;
    std::string problem;
    // Only a wallet knows the loan of an invoice, or a payback's id. Until then they are Place{}.
    Bytes packed;
  };

  explicit DetailColumns(const std::optional<Members>& members)
      : is_bank_(members && members->is_bank), has_loans_(!members || members->has_loans) {}

  // These four are as in Rules.
  Result<> begin(const Layout& layout);
  void look_at(const Record& record);
  void doubt(const Layout& layout, const std::vector<Line>& lines, Doubts& doubts);
  void take_answers(const Doubts& doubts);

  Read read(uint32_t row, const Order& order, const Reading& reading);
  bool has_read(const std::string& heading) const;

 private:
  struct Cell {
    std::string text;
    bool is_number = false;  // In a workbook, as are the next two.
    bool is_date = false;
    bool is_percentage = false;
    bool is_sound = true;
  };
  struct Found {
    const struct DetailField* field = nullptr;
    size_t place = 0;
    std::string heading;
    absl::flat_hash_map<uint32_t, Cell> cells{};  // By row, unless they are blank.
    std::optional<DoubtId> whether_to_read{};
    std::optional<DoubtId> which_order{};
    std::optional<DoubtId> which_unit{};
    bool is_declined = false;
    bool has_fractions = false;
    bool has_been_read = false;
    std::optional<size_t> order{};  // Of kDateOrders. None if its cells disagree.
    bool has_dates_as_text = false;
  };

  unsigned use_of(const Order& order) const;
  static void doubt_order(const Layout& layout, std::span<const Cell* const> cells, Found& column,
                          Doubts& doubts);
  static void doubt_unit(const Layout& layout, std::span<const Cell* const> cells, Found& column,
                         Doubts& doubts);
  static std::string percent_in(const Cell& cell, bool may_be_fraction);
  static Result<std::string> date_in(const Cell& cell, const Found& column);
  static Result<std::string> value_in(const Cell& cell, const Found& column,
                                      const Reading& reading);

  bool is_bank_;
  bool has_loans_;
  std::vector<Found> columns_;
};

}  // namespace pledger::sheets
