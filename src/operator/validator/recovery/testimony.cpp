#include "validator/recovery/testimony.h"

#include "crypto/hash.h"
#include "store/certificate_store.h"
#include "store/checked_file.h"
#include "store/coded/catalogue.h"
#include "store/memory_file_system.h"
#include "store/names.h"
#include "validator/recovery/new_epoch.h"

namespace pledger::validator {
namespace {

constexpr uint8_t kTestimonyVersion = 2;

struct Summons {
  crypto::SignerKey drafter;
  order::Index sealed = 0;
  crypto::Signature signature;
  std::vector<ledger::SignedUpdate> updates;
};

// Only the witness sees the signature, and it opens no other's log, so it need not be fresh.
// It names no epoch, since only one of the two may have heard of an act.
auto hash_of_summons(const ledger::ValidatorSet& set, ledger::ValidatorId witness) {
  return crypto::hash<Digest<struct SummonsTag>>("pledger.testimony", set.ledger(), witness);
}

// Opening a log may change it, so this opens a copy.
Result<LogContents> read_copy_of_log(store::FileSystem& disk, const ledger::LedgerId& ledger) {
  store::MemoryFileSystem copy;
  for (const char* prefix : {store::kIdentityName, store::kLogPrefix, store::kNewestLogPrefix}) {
    const auto names = store::list_own(disk, prefix);
    PLEDGER_TRY(names);
    for (const std::string& name : *names) {
      PLEDGER_TRY(store::read_whole(disk, name).and_then([&](const Bytes& bytes) {
        return store::replace_whole(copy, name, bytes);
      }));
    }
  }
  LogContents contents;
  PLEDGER_TRY(open_log(copy, ledger, UINT64_MAX, contents));
  return contents;
}

}  // namespace

order::Point Testimony::last() const {
  return entries.empty() ? base : order::Point{base.index + entries.size(), entries.back().term};
}

uint64_t Testimony::latest_date_ms() const {
  uint64_t latest = 0;
  for (const order::Entry& entry : entries) {
    if (const auto* command = std::get_if<order::Command>(&entry.payload))
      latest = std::max(latest, decode_command(command->bytes).map(date_of).value_or(0));
  }
  return latest;
}

bool Testimony::passes_through(order::Point point) const {
  return point == base || (point.index > base.index && point.index - base.index <= entries.size() &&
                           entries[point.index - base.index - 1].term == point.term);
}

std::span<const order::Entry> Testimony::entries_from(order::Index index) const {
  const order::Index skipped = index > base.index ? index - base.index - 1 : 0;
  return std::span(entries).subspan(std::min<size_t>(skipped, entries.size()));
}

bool has_requests(const order::Entry& entry) {
  const auto* command = std::get_if<order::Command>(&entry.payload);
  return command != nullptr &&
         !bodies_of(decode_command(command->bytes).value_or(Command{})).empty();
}

net::HttpRequest testimony_request(const ledger::ValidatorSet& set, const crypto::Signer& drafter,
                                   ledger::ValidatorId witness, order::Index sealed,
                                   bool shows_updates) {
  Summons summons{drafter.key(), sealed, drafter.sign(hash_of_summons(set, witness))};
  if (shows_updates) std::ranges::copy(set.updates_from(0), std::back_inserter(summons.updates));
  return {.method = "POST",
          .target = kTestimonyPath,
          .body = encode_versioned(kTestimonyVersion, summons)};
}

Result<order::Index> read_testimony_request(const ledger::ValidatorSet& set,
                                            ledger::ValidatorId witness, ByteView body,
                                            const std::optional<ledger::GovernorsHash>& governors) {
  const auto summons = decode_versioned<Summons>(kTestimonyVersion, body);
  if (summons &&
      crypto::is_signed_by(summons->drafter, hash_of_summons(set, witness), summons->signature)) {
    const ledger::SharedSet shown =
        advanced(std::make_shared<const ledger::ValidatorSet>(set), summons->updates, governors);
    const auto drafter = shown->find(summons->drafter);
    if (drafter && shown->is_member(*drafter)) return summons->sealed;
  }
  return fail("forbidden", "only a validator of this epoch may ask");
}

Result<Testimony> testimony_of(store::FileSystem& disk, const ledger::LedgerId& ledger,
                               order::Index sealed) {
  auto log = read_copy_of_log(disk, ledger);
  const auto certificates = store::CertificateStore::open(disk);
  PLEDGER_TRY(log);
  PLEDGER_TRY(certificates);
  const auto epoch = epoch_of_disk(disk);
  PLEDGER_TRY(epoch);
  Testimony testimony{.blank = log->saved.hard_state.blank,
                      .epoch = *epoch,
                      .base = log->saved.base,
                      .entries = std::move(log->saved.entries)};
  order::Index index = testimony.base.index;
  for (const order::Entry& entry : testimony.entries) {
    const auto* command = std::get_if<order::Command>(&entry.payload);
    if (++index <= sealed || command == nullptr) continue;
    for (const BodyId& id : bodies_of(decode_command(command->bytes).value_or(Command{}))) {
      testimony.bodies.push_back({id, log->bodies.at(id)});
    }
  }
  const auto shards = store::list_numbers(disk, store::kShardPrefix);
  PLEDGER_TRY(shards);
  for (const store::SegmentIndex segment : *shards) add_to(testimony.shards, segment);
  if (const auto newest = (*certificates)->newest()) testimony.certificates.push_back(*newest);
  std::ranges::copy((*certificates)->handovers(), std::back_inserter(testimony.certificates));
  if (const auto rivals =
          store::read_whole(disk, store::kRivalsName).and_then(ledger::decode_rivals)) {
    testimony.certificates.push_back(rivals->other.certificate);
  }
  return testimony;
}

std::vector<SoundShard> sound_shards_of(store::FileSystem& disk, ValidatorId holder,
                                        std::span<const store::SegmentIndex> segments) {
  std::vector<SoundShard> sound;
  for (const store::SegmentIndex index : segments) {
    const auto segment = store::load_segment(disk, index);
    if (segment && is_shard_sound(disk, *segment, holder))
      sound.push_back({index, hash_of(*segment)});
  }
  return sound;
}

Bytes encode_testimony(const Testimony& testimony) {
  return encode_versioned(kTestimonyVersion, testimony);
}

Result<Testimony> decode_testimony(ByteView bytes) {
  return decode_versioned<Testimony>(kTestimonyVersion, bytes);
}

}  // namespace pledger::validator
