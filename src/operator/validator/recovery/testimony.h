// What a survivor tells the drafter of a recovery. A log shows who took in each transaction, so
// only another validator's key gets it. A refusal has a blank testimony with its newest
// certificate.
#pragma once

#include <map>

#include "net/http.h"
#include "validator/commit/logged_bodies.h"
#include "validator/history/history_messages.h"

namespace pledger::validator {

inline constexpr const char* kTestimonyPath = "/v1/testimony";
inline constexpr const char* kShardCheckPath = "/v1/testimony/shards";
inline constexpr const char* kWitnessFeedPath = "/v1/testimony/feed";
inline constexpr int kStillCommitsStatus = 409;
inline constexpr int kStrangerStatus = 403;

struct Testimony {
  std::vector<ledger::Certificate> certificates;
  bool blank = true;
  ledger::Epoch epoch = 0;  // Of the log.
  order::Point base;
  std::vector<order::Entry> entries;
  std::vector<LoggedBody> bodies;  // Of the entries that the drafter has not sealed.
  std::vector<SegmentRun> shards;  // The segments for which the disk has a shard's file.

  order::Point last() const;
  uint64_t latest_date_ms() const;  // Of its entries.
  // Whether the log has that entry, or starts just after it.
  bool passes_through(order::Point point) const;
  std::span<const order::Entry> entries_from(order::Index index) const;
};
using Testimonies = std::map<ledger::ValidatorId, Testimony>;

bool has_requests(const order::Entry& entry);

// The updates show a witness that has not heard of them that the drafter is a validator.
net::HttpRequest testimony_request(const ledger::ValidatorSet& set, const crypto::Signer& drafter,
                                   ledger::ValidatorId witness, order::Index sealed,
                                   bool shows_updates = false);
// Gives `sealed`, if a member made this request for that witness. The witness does not adopt the
// updates that show it, since an act that is out of date would halt it.
Result<order::Index> read_testimony_request(
    const ledger::ValidatorSet& set, ledger::ValidatorId witness, ByteView body,
    const std::optional<ledger::GovernorsHash>& governors = {});

// It blocks, and changes nothing. The log must not be written meanwhile.
Result<Testimony> testimony_of(store::FileSystem& disk, const ledger::LedgerId& ledger,
                               order::Index sealed);

Bytes encode_testimony(const Testimony& testimony);
Result<Testimony> decode_testimony(ByteView bytes);

// A witness's own feed is closed while it has no quorum. So it serves the drafter the routes of
// chain/feed.h from its disk.
struct WitnessFeedRequest {
  Bytes summons;  // The body of a testimony_request.
  std::string path;
};

// The drafter then has witnesses read the shards on which its act would rely.
struct ShardCheck {
  Bytes summons;  // The body of a testimony_request.
  std::vector<store::SegmentIndex> segments;
};
inline constexpr size_t kMostShardsToRead = 16;  // For one request.

struct SoundShard {
  store::SegmentIndex index = 0;
  ledger::SegmentHash segment;
};

// Those of the segments of which `holder`'s shard is whole on this disk. It blocks.
std::vector<SoundShard> sound_shards_of(store::FileSystem& disk, ValidatorId holder,
                                        std::span<const store::SegmentIndex> segments);

}  // namespace pledger::validator
