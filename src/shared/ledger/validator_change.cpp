#include "ledger/validator_change.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/codec.h"
#include "ledger/coded_history.h"
#include "ledger/old_disks.h"

namespace pledger::ledger {
namespace {

constexpr size_t kMaxNameBytes = 64;
constexpr size_t kMaxAddressBytes = 260;
constexpr size_t kMaxAuthorityBytes = 4096;
static_assert(kMostValidatorsEver <= kMostHolders);

auto bad_change(const std::string& why) { return fail("bad_proposal", why); }

// An address may be pasted into a command or a settings file, so no other letter may pass.
bool is_address(std::string_view text) {
  constexpr std::string_view kLetters =
      "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789.-_:[]";
  return text.size() <= kMaxAddressBytes && text.find(':') != std::string_view::npos &&
         text.find_first_not_of(kLetters) == std::string_view::npos;
}

bool share_a_key(const ValidatorInfo& first, const ValidatorInfo& second) {
  return first.signer == second.signer || first.envelope == second.envelope ||
         (!first.authority_pem.empty() && first.authority_pem == second.authority_pem);
}

FieldKey key_of_change(uint64_t number) {
  return {kSystem, kValidatorChangesField, encode(number)};
}

const Bytes* find_change(const Fields& fields, uint64_t number) {
  return fields.find(key_of_change(number));
}

size_t most_voters_in(const Charter& charter, const Fields& fields, uint64_t version = UINT64_MAX) {
  size_t most = charter.validators.size();
  for (const SignedUpdate& one : updates_in(fields, 0)) {
    if (version_after(one) <= version) most = std::max(most, one.update.voters.size());
  }
  return most;
}

}  // namespace

WantedValidators::WantedValidators(const Charter& charter, const Fields& fields)
    : verifiers_(charter.verifiers),
      most_at_once_(charter.validators.size()),
      most_voters_(most_voters_in(charter, fields)) {
  for (const ValidatorInfo& founder : charter.validators) {
    ids_.push_back(ever_.size());
    ever_.push_back({founder});
  }
  uint64_t number = 0;
  std::vector<Joiner> admitted;
  for (const SignedUpdate& link : updates_in(fields, 0)) {
    std::ranges::copy(link.update.admitted, std::back_inserter(admitted));
    if (!link.recovery) continue;
    std::ranges::copy(std::exchange(admitted, {}), std::back_inserter(ever_));
    ids_ = link.update.members;
    number = link.recovery->terms.changes;
    most_at_once_ = most_voters_in(charter, fields, version_after(link));
  }
  for (; const Bytes* bytes = find_change(fields, number); ++number) {
    due_call_off_.reset();
    if (const auto change = decode<ValidatorChange>(*bytes)) {
      if (apply(*change, most_at_once_) || !WantedValidators(*this).apply(*change)) continue;
      due_call_off_ = {key_of_change(number), encode(CallOff{*change, most_voters_})};
    } else if (const auto call_off = decode<CallOff>(*bytes)) {
      std::ignore = apply(call_off->change, call_off->most_voters);
    }
  }
}

WantedValidators::WantedValidators(const Charter& charter, std::vector<Joiner> ever,
                                   ValidatorIds ids, size_t most_voters)
    : verifiers_(charter.verifiers),
      ever_(std::move(ever)),
      ids_(std::move(ids)),
      most_at_once_(most_voters),
      most_voters_(most_voters) {}

Result<> WantedValidators::check_with(const std::vector<Joiner>& joiners) && {
  for (const Joiner& joiner : joiners) PLEDGER_TRY(add(joiner));
  return check_whole();
}

Result<> WantedValidators::apply(const ValidatorChange& change) {
  return apply(change, most_at_once_) ? Result<>{} : apply(change, most_voters_);
}

Result<> WantedValidators::apply(const ValidatorChange& change, size_t largest_set) {
  if (change.add.empty() && change.remove.empty()) {
    return bad_change("name a validator to add or to remove");
  }
  if (const auto bound = bound_in(change)) {
    const Result<> fits = check_bound(*bound, ids_.size());
    return fits ? fits : bad_change(fits.error().message);
  }
  WantedValidators after = *this;
  after.most_at_once_ = largest_set;
  for (const std::string& name : change.remove) PLEDGER_TRY(after.remove(name));
  for (const Joiner& joiner : change.add) PLEDGER_TRY(after.add(joiner));
  PLEDGER_TRY(after.check_whole());
  after.most_at_once_ = std::max(largest_set, after.ids_.size());
  *this = std::move(after);
  return {};
}

Result<> WantedValidators::remove(const std::string& name) {
  if (std::erase_if(ids_, [&](ValidatorId id) { return ever_[id].info.name == name; }) > 0)
    return {};
  return bad_change("no present validator is named " + name);
}

Result<> WantedValidators::add(const Joiner& joiner) {
  const ValidatorInfo& info = joiner.info;
  if (info.name.empty() || info.name.size() > kMaxNameBytes ||
      info.operator_name.size() > kMaxNameBytes || info.authority_pem.size() > kMaxAuthorityBytes) {
    return bad_change("a new validator's name is empty, or its public file is too long");
  }
  if (!is_address(joiner.peer_address) || !is_address(joiner.client_address)) {
    return bad_change("give each address of " + info.name + " as HOST:PORT");
  }
  if (std::ranges::any_of(ever_, [&](const Joiner& one) { return share_a_key(one.info, info); })) {
    return bad_change(info.name + " has a key that this ledger has had before; make new keys");
  }
  if (ever_.size() >= kMostValidatorsEver) {
    return bad_change(
        fmt::format("a ledger has at most {} validators in its life", kMostValidatorsEver));
  }
  ids_.push_back(ever_.size());
  ever_.push_back(joiner);
  return {};
}

Result<> WantedValidators::check_whole() const {
  Charter like{.verifiers = verifiers_};
  for (const ValidatorId id : ids_) like.validators.push_back(ever_[id].info);
  if (const Result<> sound = check(like); !sound) return bad_change(sound.error().message);
  const size_t needed = shards_needed(std::min(most_at_once_, kMostHolders));
  if (holders_needed(ids_.size(), needed) <= ids_.size()) return {};
  return bad_change(
      fmt::format("old history needs {} shards, and a majority of {} validators has "
                  "fewer; keep at least {}",
                  needed, ids_.size(), 2 * needed - 2));
}

uint64_t count_changes(const Fields& fields) {
  uint64_t number = 0;
  while (find_change(fields, number) != nullptr) ++number;
  return number;
}

Script script_of(const ValidatorChange& change, const Fields& fields) {
  const uint64_t number = count_changes(fields);
  return {kSystem,
          {Contains{kValidatorChangesField, encode(number), false},
           Insert{kValidatorChangesField, encode(number), encode(change)}}};
}

std::optional<ValidatorChange> change_in(const Motion& motion) {
  for (const Step& step : motion.steps) {
    const auto* script = std::get_if<Script>(&step);
    if (script == nullptr || script->contract != kSystem || script->transcript.empty()) continue;
    const auto* insert = std::get_if<Insert>(&script->transcript.back());
    if (insert == nullptr || insert->field != kValidatorChangesField) continue;
    if (auto change = decode<ValidatorChange>(insert->value)) return std::move(*change);
  }
  return std::nullopt;
}

}  // namespace pledger::ledger
