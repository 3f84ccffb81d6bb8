// A table whose rows move through stages, and can be listed and counted by stage however many
// there are.
#pragma once

#include "wallet/store/store.h"

namespace pledger::hub {

// A `Row` has a string `id`, an enum `stage`, and a `number`, which is zero until it is first put.
template <class Row>
class StagedTable {
 public:
  using Stage = decltype(Row::stage);
  static constexpr size_t kStages = static_cast<size_t>(last_value(Stage{})) + 1;

  StagedTable(wallet::Store& store, const std::string& name)
      : store_(store),
        rows_(name + ".1"),
        index_(name + "_by_stage.1"),
        tally_table_(name + "_tally.1") {}

  Result<> load() {
    return store_.get_as<Tally>(tally_table_, {}).map([this](const std::optional<Tally>& saved) {
      tally_ = saved.value_or(Tally());
    });
  }

  uint64_t count(Stage stage) const { return tally_.counts.at(static_cast<size_t>(stage)); }

  Result<std::optional<Row>> find(const std::string& id) const {
    return store_.get_as<Row>(rows_, encode(id));
  }

  // `was` is the stage that the row has in the table, unless it is new.
  void put(Row& row, Stage was) {
    const bool is_new = row.number == 0;
    if (is_new) row.number = ++tally_.last_number;
    if (!is_new && was != row.stage) {
      store_.erase(index_, key_of(was, row.number));
      --tally_.counts.at(static_cast<size_t>(was));
    }
    if (is_new || was != row.stage) {
      store_.put(index_, key_of(row.stage, row.number), encode(row.id));
      ++tally_.counts.at(static_cast<size_t>(row.stage));
      store_.put(tally_table_, {}, encode(tally_));
    }
    store_.put(rows_, encode(row.id), encode(row));
  }

  // The first rows whose numbers are above `after`.
  Result<std::vector<Row>> oldest(Stage stage, uint64_t after, size_t most) const {
    const auto keys =
        store_.range(index_, {key_of(stage, after + 1), key_of(stage, UINT64_MAX)}, most);
    return keys.and_then([this](const auto& found) { return rows_for(found); });
  }

  // The last rows whose numbers are below `before`, the newest first.
  Result<std::vector<Row>> newest(std::optional<Stage> only, uint64_t before, size_t most) const {
    std::vector<wallet::Row> keys;
    for (size_t code = 0; code < kStages; ++code) {
      const auto stage = static_cast<Stage>(code);
      if (only.value_or(stage) != stage) continue;
      const auto some = store_.range(index_, {key_of(stage, 0), key_of(stage, before), true}, most);
      PLEDGER_TRY(some);
      keys.insert(keys.end(), some->begin(), some->end());
    }
    std::ranges::sort(keys, std::greater(),
                      [](const wallet::Row& one) { return as_text(one.key).substr(1); });
    keys.resize(std::min(keys.size(), most));
    return rows_for(keys);
  }

 private:
  struct Tally {
    uint64_t last_number = 0;
    std::array<uint64_t, kStages> counts{};
  };

  static Bytes key_of(Stage stage, uint64_t number) {
    return encode(stage, __builtin_bswap64(number));
  }

  Result<std::vector<Row>> rows_for(const std::vector<wallet::Row>& keys) const {
    std::vector<Row> rows;
    for (const wallet::Row& key : keys) {
      auto row = store_.get_as<Row>(rows_, key.value);
      PLEDGER_TRY(row);
      if (!*row) return fail(wallet::damaged_store());
      rows.push_back(std::move(**row));
    }
    return rows;
  }

  wallet::Store& store_;
  const std::string rows_;
  const std::string index_;
  const std::string tally_table_;
  Tally tally_;
};

}  // namespace pledger::hub
