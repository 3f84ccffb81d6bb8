#include "ledger/transcript_runner.h"

#include <algorithm>

#include "base/check.h"
#include "base/codec.h"
#include "base/overloaded.h"

namespace pledger::ledger {
namespace {

std::optional<Bytes> entry_in(const Fields& fields, const FieldKey& key) {
  const Bytes* value = fields.find(key);
  return value == nullptr ? std::nullopt : std::optional(*value);
}

// As each addend of a batch with sums is. Comparing points would cost nearly as much as adding
// them.
bool is_blank(const crypto::Ciphertext& addend) {
  using Memory = std::array<uint8_t, sizeof addend>;
  static const auto blank = std::bit_cast<Memory>(crypto::Ciphertext{});
  return std::bit_cast<Memory>(addend) == blank;
}

}  // namespace

bool TranscriptRunner::run(const ContractId& contract, const Transcript& transcript,
                           std::span<const crypto::Ciphertext>& addends) {
  const auto key_of = [&](const auto& query) { return FieldKey{contract, query.field, {}}; };
  const Overloaded holds{
      [&](const Equals& query) { return read(key_of(query)).value_or(Bytes{}) == query.value; },
      [&](const Assign& query) {
        return write(
            {key_of(query), query.value.empty() ? std::nullopt : std::optional(query.value)});
      },
      [&](const BoundedAdd& query) { return add_bounded(key_of(query), query); },
      [&](const AddToSum& query) {
        PLEDGER_CHECK(!addends.empty());
        const crypto::Ciphertext& addend = addends.front();
        addends = addends.subspan(1);
        return add_to_sum(key_of(query), addend);
      },
      [&](const Contains& query) {
        return current_.contains(query.of.value_or(contract), query.field, query.item) ==
               query.expected;
      },
      [&](const Insert& query) {
        return write({{contract, query.field, query.item}, query.value});
      },
      [&](const Clear& query) { return clear(key_of(query)); }};
  return std::ranges::all_of(transcript, [&](const Query& one) { return std::visit(holds, one); });
}

void TranscriptRunner::undo() {
  for (; !undo_.empty(); undo_.pop_back()) {
    const auto& [entry, sum] = undo_.back();
    current_.apply(entry);
    sums_.erase(entry.key);
    if (sum) sums_.emplace(entry.key, *sum);
  }
}

std::vector<FieldKey> TranscriptRunner::sums() const {
  std::vector<FieldKey> keys;
  keys.reserve(sums_.size());
  for (const auto& [key, sum] : sums_) keys.push_back(key);
  return keys;
}

void TranscriptRunner::restate(const FieldKey& key) {
  touched_.insert(key);
  restated_.insert(key);
}

std::vector<FieldChange> TranscriptRunner::unsealed_changes() const {
  std::vector<FieldChange> changes;
  for (const FieldKey& key : touched_) {
    if (auto value = read(key); value != entry_in(sealed_, key) || restated_.contains(key)) {
      changes.push_back({key, std::move(value)});
    }
  }
  return changes;
}

void TranscriptRunner::advance(std::span<const FieldChange> changes) {
  PLEDGER_CHECK(undo_.empty());  // No seal closes in the middle of a record.
  for (const FieldKey& key : touched_) current_.apply({key, entry_in(sealed_, key)});
  touched_.clear();
  restated_.clear();
  sums_.clear();
  for (const FieldChange& change : changes) {
    sealed_.apply(change);
    current_.apply(change);
  }
}

std::optional<Bytes> TranscriptRunner::read(const FieldKey& key) const {
  const auto sum = sums_.find(key);
  return sum == sums_.end() ? entry_in(current_, key) : encode(sum->second.encode());
}

void TranscriptRunner::save(const FieldKey& key) {
  const auto sum = sums_.find(key);
  undo_.push_back({{key, entry_in(current_, key)},
                   sum == sums_.end() ? std::nullopt : std::optional(sum->second)});
  touched_.insert(key);
}

bool TranscriptRunner::write(const FieldChange& change) {
  save(change.key);
  sums_.erase(change.key);
  current_.apply(change);
  return true;
}

bool TranscriptRunner::add_bounded(const FieldKey& key, const BoundedAdd& query) {
  const auto stored = read(key);
  const Result<uint64_t> count = stored ? decode<uint64_t>(*stored) : 0;
  return count && query.amount <= query.limit && *count <= query.limit - query.amount &&
         write({key, encode(*count + query.amount)});
}

bool TranscriptRunner::add_to_sum(const FieldKey& key, const crypto::Ciphertext& addend) {
  std::optional<crypto::Ciphertext> before = crypto::Ciphertext{};
  if (const auto sum = sums_.find(key); sum != sums_.end()) {
    if (is_blank(addend)) return true;
    before = sum->second;
  } else if (const Bytes* stored = current_.find(key)) {
    const auto bytes = decode<crypto::CiphertextBytes>(*stored);
    before = bytes ? crypto::Ciphertext::decode(*bytes) : std::nullopt;
  }
  if (!before) return false;
  save(key);
  sums_.insert_or_assign(key, *before + addend);
  return true;
}

bool TranscriptRunner::clear(const FieldKey& key) {
  for (const FieldChange& entry : current_.entries(key.contract, key.field)) {
    write({entry.key, std::nullopt});
  }
  return write({key, std::nullopt});
}

}  // namespace pledger::ledger
