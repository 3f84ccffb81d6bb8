// A validator's HTTPS routes. A relay serves the same paths, and passes each call to the validator
// that its path names.
#pragma once

#include "base/result.h"
#include "ledger/seal.h"

namespace pledger::protocol {

// POST an envelope to /v1/call/ID. Status 200 carries an encrypted reply; all else means `unknown`.
std::string call_path(uint32_t validator);
std::optional<uint32_t> parse_call_path(std::string_view path);

// In the clear, on the reply to a call that no honest wallet of this ledger sends: one that cannot
// be opened, or is `invalid`. It lets a relay name and limit the sender.
inline constexpr const char* kFaultHeader = "Pledger-Fault";

// On the calls and reads of seals of a relay, or of a wallet without one: how many updates of the
// validators' set it has seen proof of. A validator whose ledger has fewer answers 503, since it
// may be among disks from before a change.
inline constexpr const char* kUpdatesHeader = "Pledger-Updates";

// GET /v1/seals/FIRST/COUNT/PART. Status 200 carries that part of seals FIRST onwards: at least
// one, at most COUNT, and no more once kMaxFeedBytes is passed. If FIRST is not sealed yet, the
// validator holds the request for up to kFeedHoldMs, and then answers 204. A reply with all COUNT
// seals is immutable, and any HTTP cache may keep it. Scan files come with a feed signature.
// The PART `header` gives scan files that end after their headers.
// The PART `summary` gives one file, which is a ledger::Summary of all the reply's seals. It ends
// at the newest of them that has a certificate, if any has. With `/certified` after `scan`,
// `header` or `summary`, one more item ends the reply: the certificate of the newest of its seals
// for which the server has one. That item is empty if it has none. A summary is served only so.
// Wallets read scan files only so, and relays and the audit also read them without.
struct FeedRange {
  ledger::SealNumber first = 1;
  uint32_t count = 1;
  ledger::Part part = ledger::Part::scan;
  bool is_header_only = false;
  bool with_certificate = false;
  bool is_summary = false;  // Its `part` is scan, as that of a header is.
  auto operator<=>(const FeedRange&) const = default;
};

inline constexpr size_t kMaxFeedBytes = 4 << 20;
inline constexpr uint32_t kMaxFeedSeals = 1024;
inline constexpr int kFeedHoldMs = 1000;
// Too many are reading old seals, so ask another validator.
inline constexpr int kFeedBusyStatus = 425;

std::string feed_path(const FeedRange& range);
std::optional<FeedRange> parse_feed_path(std::string_view path);

// Relays probe validators with a GET of this. Unless the validator is recovering, the body is the
// number of its newest seal, in decimal. The status is 200 if it is in a quorum, and otherwise 503.
// A relay gives the newest that it has published, always with status 200.
inline constexpr const char* kNewestSealPath = "/v1/newest-seal";

// GET /v1/validators/FIRST. Status 200 carries the updates of the validators' set from number FIRST
// on, as ledger::encode_updates gives them. The feed has them too, but its signer may be a joiner.
std::string updates_path(uint64_t first);
std::optional<uint64_t> parse_updates_path(std::string_view path);

// A feed reply is files one after another, each behind its 32-bit length.
void append_feed_file(Bytes& body, ByteView file);
Result<std::vector<ByteView>> split_feed_files(ByteView body);

}  // namespace pledger::protocol
