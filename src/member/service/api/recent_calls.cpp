#include "service/api/recent_calls.h"

#include "crypto/hash.h"

namespace pledger::service {
namespace {

constexpr const char* kTable = "recent_calls.1";  // By number.

}  // namespace

Result<> RecentCalls::load() {
  return store_.list_as<Row>(kTable).map([&](const std::vector<Row>& rows) {
    for (const Row& row : rows) remember(row);
  });
}

void RecentCalls::note(const Call& call, ByteView name) {
  const std::optional<Mark> mark = mark_of(call, name);
  if (!mark) return;
  const Row row{rows_.empty() ? 0 : rows_.back().second.number + 1, *mark};
  forget_old();
  store_.put(kTable, wallet::ordered_key(row.number), encode(row));
  remember(row);
}

bool RecentCalls::has_entered(const Call& call, ByteView name) const {
  const std::optional<Mark> mark = mark_of(call, name);
  return mark && marks_.contains(*mark);
}

std::optional<RecentCalls::Mark> RecentCalls::mark_of(const Call& call, ByteView name) {
  const auto id = net::find_header(call.request.headers, kCallHeader);
  if (!id) return std::nullopt;
  return crypto::hash<Mark>("pledger.service.call", std::string(*id), call.clerk.name,
                            to_bytes(name));
}

void RecentCalls::remember(const Row& row) {
  rows_.emplace_back(loop_.now(), row);
  marks_.insert(row.mark);
}

void RecentCalls::forget_old() {
  for (; !rows_.empty() && loop_.now() - rows_.front().first > kMemory; rows_.pop_front()) {
    const Row& row = rows_.front().second;
    store_.erase(kTable, wallet::ordered_key(row.number));
    marks_.erase(row.mark);
  }
}

}  // namespace pledger::service
