#include "sim/lying/oracle.h"

#include <ranges>

#include "ledger/seal_index.h"
#include "ledger/starts.h"
#include "validator/recovery/testimony.h"
#include "validator/testing/false_nullifiers.h"

namespace pledger::sim {
namespace {

// A follower allows two minutes beyond its clock, which in this world may also be ahead and fast.
constexpr uint64_t kMostMsAhead = 120'000 + kUsualClockErrorMs + 10'000;

}  // namespace

Oracle::Oracle(World& world, Validators& validators, const Callers& callers)
    : world_(world), validators_(validators), callers_(callers) {
  allow_voters(voters_[{}] = order::Membership::of_founders(world.founding.founders()).voters);
}

void Oracle::overhear(ValidatorId from, const validator::Message& message) {
  if (const auto* fragment = std::get_if<validator::Fragment>(&message)) {
    if (const auto whole = validator::decode_message(fragment->bytes)) overhear(from, *whole);
  }
  if (const auto* one = std::get_if<validator::SealSigned>(&message))
    note(one->vote, {from, one->signature});
  if (const auto* certificate = std::get_if<ledger::Certificate>(&message))
    note(from, *certificate);
  if (const auto* copy = std::get_if<validator::ChainCopy>(&message))
    note(from, copy->chain.certificate);
  if (const auto* copies = std::get_if<validator::SealCopies>(&message);
      copies != nullptr && from != liar_) {
    for (const ledger::SealFiles& files : copies->seals) {
      world_.report.require(ledger::read_seal(files).has_value(), Promise::one_history,
                            fmt::format("v{} gave a seal that nobody made", from));
    }
  }
}

bool Oracle::is_genuine(const ledger::SealVote& vote, const ledger::VoterSignature& one) const {
  return one.signer < validators_.size() &&
         crypto::Signer(validators_.secrets(one.signer).signer)
                 .sign(hash_of(world_.founding.id, vote)) == one.signature;
}

void Oracle::note(const ledger::SealVote& vote, const ledger::VoterSignature& signature) {
  if (!is_genuine(vote, signature)) return;
  Signed& one = votes_[{vote.number, encode(vote)}];
  one.vote = vote;
  one.since.try_emplace(signature.signer, world_.now());
}

void Oracle::note(ValidatorId from, const ledger::Certificate& certificate) {
  if (certificate.signatures.empty()) return;
  if (from != liar_ && !passed_on_.emplace(encode(certificate), certificate).second) return;
  for (const ledger::VoterSignature& one : certificate.signatures) note(certificate.seal, one);
}

void Oracle::learn(std::span<const ledger::SealFiles> seals) {
  for (const ledger::SealFiles& files : seals) {
    const ledger::Seal seal = ledger::read_seal(files).value();
    seals_[hash_of(seal.header)] = seal;
    for (const auto& [key, value] : seal.scan.changes) {
      if (key.field != ledger::kSetUpdatesField) continue;
      const auto link = decode<ledger::SignedUpdate>(value.value()).value();
      voters_[{ledger::epoch_of(version_after(link)), version_after(link)}] = link.update.voters;
    }
    if (const auto coded = ledger::coded_history_in(seal.scan.changes)) {
      coded_through_ = std::max(coded_through_, coded->through);
      ++world_.report[Count::segments];
    }
  }
}

void Oracle::read_disks() {
  for (const ValidatorId id : validators_.all()) {
    if (id != liar_) read_disk(id);
  }
}

void Oracle::read_disk(ValidatorId id) {
  store::MemoryFileSystem image = validators_.disk(id);
  const auto archive = store::Archive::open(image).value();
  std::map<ledger::SealNumber, ledger::SealHash> held;
  for (ledger::SealNumber number = archive->first(); number <= archive->last(); ++number) {
    const auto header = archive->header(number);
    if (!header) continue;
    held[number] = hash_of(*header);
    if (seals_.contains(held[number])) continue;
    learn(std::vector<ledger::SealFiles>{archive->read(number).value()});
  }
  for (const auto& [number, hash] : std::exchange(held_[id], held)) {
    if (held.contains(number) ? held[number] == hash : number <= coded_through_) continue;
    world_.report.require(false, Promise::nothing_is_erased,
                          fmt::format("v{} no longer has its seal {}", id, number));
  }
}

void Oracle::excuse(ValidatorId id) {
  read_disks();
  held_.erase(id);
  excused_.insert(id);
}

bool Oracle::has_majority(const Signed& one, std::optional<ValidatorId> with, Duration by) const {
  const auto voters = voters_.find(one.vote.electorate);
  if (voters == voters_.end()) return false;
  const auto has_signed = [&](ValidatorId id) {
    return id == with || (one.since.contains(id) && one.since.at(id) <= by);
  };
  return 2 * std::ranges::count_if(voters->second, has_signed) > std::ssize(voters->second);
}

const ledger::Seal* Oracle::find(const ledger::SealHash& hash) const {
  const auto found = seals_.find(hash);
  return found == seals_.end() ? nullptr : &found->second;
}

bool Oracle::leads_to(const ledger::SealHash& earlier, ledger::SealHash later) const {
  while (later != earlier && find(later) != nullptr) later = find(later)->header.previous;
  return later == earlier;
}

// Within each epoch.
bool Oracle::is_one_chain(const std::function<bool(const Signed&)>& counts) const {
  std::map<ledger::Epoch, ledger::SealHash> last;
  for (const Signed& one : votes_ | std::views::values | std::views::filter(counts)) {
    ledger::SealHash& before =
        last.try_emplace(one.vote.electorate.epoch, one.vote.hash).first->second;
    if (!leads_to(std::exchange(before, one.vote.hash), one.vote.hash)) return false;
  }
  return true;
}

bool Oracle::are_on_one_chain(const std::vector<ledger::SealHash>& hashes) const {
  return std::ranges::any_of(hashes,
                             [&](const ledger::SealHash& head) {
                               return std::ranges::all_of(
                                   hashes, [&](const auto& one) { return leads_to(one, head); });
                             }) ||
         hashes.empty();
}

bool Oracle::has_only_even_sound_sets() const {
  return excused_.empty() &&
         std::ranges::all_of(voters_, [](const auto& one) { return one.second.size() % 2 == 0; });
}

bool Oracle::add_log(ValidatorId id, order::Index through, Entries& entries) const {
  const auto log =
      validator::testimony_of(validators_.disk(id), world_.founding.id, UINT64_MAX).value();
  order::Index index = log.base.index;
  for (const auto& [term, payload] : log.entries) {
    if (++index > through) break;
    if (entries.try_emplace({index, term}, payload).first->second != payload) return true;
  }
  return false;
}

void Oracle::read_logs() {
  for (const ValidatorId id : validators_.all()) {
    if (id == liar_ || !validators_.is_up(id)) continue;
    const order::Index commit = validators_.status(id).order.commit;
    if (std::exchange(read_through_[id], commit) != commit)
      do_commits_differ_ |= add_log(id, commit, committed_);
  }
}

bool Oracle::do_logs_differ() const {
  Entries logged;
  return do_commits_differ_ || std::ranges::any_of(validators_.all(), [&](ValidatorId id) {
           return id != liar_ && validators_.is_up(id) && add_log(id, UINT64_MAX, logged);
         });
}

bool Oracle::has_split() const {
  if (do_logs_differ()) return true;
  std::set<ledger::SealHash> parents;
  return !std::ranges::all_of(seals_ | std::views::values, [&](const ledger::Seal& seal) {
    return parents.insert(seal.header.previous).second;
  });
}

// The liar can add its signature at any time, so it counts as given.
bool Oracle::has_rivals() const {
  return !is_one_chain([&](const Signed& one) { return has_majority(one, liar_, world_.now()); });
}

bool Oracle::is_allowed(const ledger::FieldChange& change, const ledger::Seal& seal) const {
  const std::string& field = change.key.field;
  if (!change.value) {
    return field == ledger::kStartsField &&
           std::ranges::any_of(seal.scan.changes, [](const auto& one) {
             return one.key.field == ledger::kEpochField;
           });
  }
  if (field == ledger::kVotersField) {
    const auto voters = decode<ledger::Voters>(*change.value).value();
    return allowed_voters_.contains(voters.present) &&
           (voters.next.empty() || allowed_voters_.contains(voters.next));
  }
  if (field == ledger::kSetUpdatesField) {
    return allowed_voters_.contains(decode<ledger::SignedUpdate>(*change.value)->update.voters);
  }
  if (field == ledger::kCodedField) {
    return std::ranges::any_of(allowed_voters_, ledger::is_coded_among, &ValidatorIds::size);
  }
  if (field == ledger::kSealIndexField) {
    return seal.header.format >= ledger::Format::v4 &&
           ledger::SealBlock::of(seal.header.number).first() == seal.header.number;
  }
  if (field == ledger::kGovernorsField || field == ledger::kFormatField) return false;
  return field == ledger::kStartsField || field == ledger::kEpochField ||
         field == ledger::kStateSealField || !seal.scan.acts.empty();
}

std::optional<std::string> Oracle::flaw_in(const ledger::Seal& seal) const {
  if (seal.header.number == 1) return std::nullopt;
  if (seal.header.unix_time_ms > world_.scheduler.unix_time_ms() + kMostMsAhead)
    return "is dated ahead";
  const std::vector<ledger::Record> records = records_of(seal).value();
  if (records.size() != seal.detail.rows.size() ||
      !std::ranges::all_of(records, std::bind_front(&Callers::has_asked_for, &callers_))) {
    return "has a record that no caller made";
  }
  for (const ledger::FieldChange& change : seal.scan.changes) {
    if (!is_allowed(change, seal)) return "changes the field " + change.key.field;
  }
  return std::nullopt;
}

void Oracle::check_history_of(ledger::SealHash hash) {
  if (checked_.contains(hash)) return;
  std::set<ledger::Nullifier> spent;
  uint64_t later_ms = UINT64_MAX;
  for (const ledger::Seal* seal = find(hash); seal != nullptr;
       seal = find(hash = seal->header.previous)) {
    std::optional<std::string> flaw = checked_.insert(hash).second ? flaw_in(*seal) : std::nullopt;
    if (std::exchange(later_ms, seal->header.unix_time_ms) < seal->header.unix_time_ms)
      flaw = "is dated after the next";
    for (const ledger::DetailRow& row : seal->detail.rows) {
      for (const ledger::Nullifier& one : row.nullifiers) {
        if (one != ledger::Nullifier{} && !spent.insert(one).second)
          flaw = "has a nullifier that is spent again";
      }
    }
    world_.report.require(!flaw, Promise::certified_is_valid,
                          fmt::format("seal {} {}", seal->header.number, flaw.value_or("")));
  }
  world_.report.require(hash.bytes == world_.founding.id.bytes, Promise::certified_is_valid,
                        "no sound disk has had some certified seal");
}

void Oracle::check() {
  read_disks();
  Report& report = world_.report;
  for (const Signed& one : votes_ | std::views::values | std::views::reverse) {
    if (has_majority(one, liar_, world_.now())) check_history_of(one.vote.hash);
  }
  for (const ValidatorId id : validators_.all()) {
    report.require(id == liar_ || is_excused(id) ||
                       is_one_chain([&](const Signed& one) { return one.since.contains(id); }),
                   Promise::signs_one_chain, fmt::format("v{} has signed two histories", id));
    report.require(!validator::testing::FalseNullifiers::are_on(validators_.disk(id)),
                   Promise::nullifier_once, fmt::format("v{} has taken false nullifiers", id));
  }
  for (const ledger::Certificate& certificate : passed_on_ | std::views::values) {
    Signed within{certificate.seal};
    for (const auto& [id, signature] : certificate.signatures) {
      if (is_genuine(certificate.seal, {id, signature})) within.since[id] = {};
    }
    report.require(
        has_majority(within, std::nullopt, {}), Promise::serves_certified,
        fmt::format("a false certificate of seal {} was passed on", certificate.seal.number));
  }
  // A validator that counts signatures for itself need never send its own.
  for (const Callers::Served& served : callers_.served()) {
    const ledger::SealHash hash = hash_of(served.header);
    const auto certifies = [&](const auto& one) {
      return has_majority(one.second, served.by, served.at) && leads_to(hash, one.second.vote.hash);
    };
    if (std::any_of(votes_.lower_bound({served.header.number, {}}), votes_.end(), certifies))
      continue;
    report.require(false, Promise::serves_certified,
                   fmt::format("v{} served seal {} before a majority had signed", served.by,
                               served.header.number));
  }
}

void Oracle::require_served_seals_in(const ledger::SealHash& head) const {
  for (const Callers::Served& served : callers_.served()) {
    if (served.by == liar_ || are_on_one_chain({hash_of(served.header), head})) continue;
    world_.report.require(
        false, Promise::one_history,
        fmt::format("seal {}, which v{} served, is lost", served.header.number, served.by));
  }
}

void Oracle::require_commits_in(const ledger::SealHash& head) const {
  std::map<ledger::Position, ledger::Nullifiers> rows;
  for (const ledger::Seal* seal = find(head); seal != nullptr; seal = find(seal->header.previous)) {
    ledger::Position position = seal->header.end - seal->detail.rows.size();
    for (const ledger::DetailRow& row : seal->detail.rows) rows[position++] = row.nullifiers;
  }
  for (const auto& [position, spent] : callers_.commits()) {
    world_.report.require(rows[position] == spent, Promise::commit_survives,
                          fmt::format("the commit at {} is lost", position));
  }
}

}  // namespace pledger::sim
