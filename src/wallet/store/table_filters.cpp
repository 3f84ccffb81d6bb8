#include "wallet/store/table_filters.h"

namespace pledger::wallet {
namespace {

// A few milliseconds' reading.
constexpr size_t kKeysReadInOneWrite = 8192;

}  // namespace

bool TableFilters::lacks(std::string_view table, ByteView key) {
  return filter_of(table).lacks(key);
}

void TableFilters::update(const Batch& written, const ReadKeys& read_keys) {
  for (const auto& [table, filter] : all()) {
    if (const auto changes = written.tables.find(table); changes != written.tables.end()) {
      for (const auto& [key, value] : changes->second) filter->add(key);
    }
    if (!filter->wanted_from()) continue;
    const auto keys = read_keys(table, *filter->wanted_from(), kKeysReadInOneWrite);
    if (keys) filter->fill(*keys, keys->size() < kKeysReadInOneWrite);
  }
}

KeyFilter& TableFilters::filter_of(std::string_view table) {
  const std::scoped_lock lock(mutex_);
  return filters_[std::string(table)];
}

std::vector<std::pair<std::string_view, KeyFilter*>> TableFilters::all() {
  const std::scoped_lock lock(mutex_);
  std::vector<std::pair<std::string_view, KeyFilter*>> filters;
  filters.reserve(filters_.size());
  for (auto& [table, filter] : filters_) filters.emplace_back(table, &filter);
  return filters;
}

}  // namespace pledger::wallet
