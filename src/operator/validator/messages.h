// What validators send one another, and the commands that they order. Any message may be lost.
#pragma once

#include "ledger/seal.h"
#include "ledger/wanted_format.h"
#include "order/link_watch.h"
#include "order/message.h"
#include "validator/batches/parcel.h"
#include "validator/commit/certificate_messages.h"
#include "validator/history/history_messages.h"
#include "validator/membership/membership_messages.h"

namespace pledger::validator {

// Two peers agree on a version as they connect, and refuse each other if they have none in common.
inline constexpr uint8_t kWireVersion = 5;
inline constexpr size_t kMaxIdsInMessage = 1024;

// Asks a validator of another operator to verify a batch's proofs. A batch comes in parts as its
// origin takes the records, and is signed after the last.
struct CheckRequest {
  uint64_t salt = 0;
  uint32_t first = 0;  // The place of `records` in the batch.
  Records records;
  bool is_last = false;
  // With a longer backlog than this, the receiver declines a first part.
  std::optional<uint32_t> patience_us;
};

struct CheckReply {
  uint64_t salt = 0;
  Attestation attestation;
  PairTags tags;
};

struct CheckDeclined {
  uint64_t salt = 0;
};

// These find the peers that are near and awake.
struct Ping {
  uint64_t serial = 0;
};

struct Pong {
  uint64_t serial = 0;
};

// Follows a Pong. See Distances.
struct DistanceReport {
  bool is_serving = false;
  std::vector<uint16_t> round_trips;  // From the sender, by id.
};

// With no ids, it says that the sender wants none for a moment, not even new ones.
struct BodiesWanted {
  std::vector<BodyId> ids;
};

// Reminds the leader of the sender's bodies that have not committed.
struct Proposal {
  std::vector<BodyId> ids;
};

struct SealsWanted {
  ledger::SealNumber first = 0;
  uint32_t count = 0;
};

// To the sender's own region. See SealSources.
struct CatchingUp {
  std::optional<ledger::SealNumber> head;  // None once it has caught up.
};

// Some of the seals that were asked for, or none.
struct SealCopies {
  ledger::SealNumber first = 0;
  std::vector<ledger::SealFiles> seals;
  ledger::SealNumber last = 0;  // The sender's newest, or 0 while it has no ledger open.
  bool whole_history = false;   // The sender lacks no seal from before the log began.
  ledger::SealNumber coded_through = 0;
  ledger::Position snapshot_end = 0;  // Of the snapshot that the sender offers, if it does.
  // The seal that recorded it, while that is uncertified and so proves it only to those who made
  // it.
  ledger::SealNumber snapshot_needs = 0;
};

// Of a ledger's last seal, and of every body and receipt since.
using ReplayHash = Digest<struct ReplayHashTag>;

// What the sender's replay had come to after one entry.
struct Mark {
  order::Index index = 0;
  ReplayHash hash;
  // Where the entry closed a seal: what `hash` was just before, or zero if the seal was fetched.
  // The seal's hash leaves out the receipts that change nothing, as of a record that is resent.
  std::optional<ReplayHash> before_seal;
};

// Asks for one Mark, once the receiver has replayed `first`: of `last`, or as near as it has come.
struct MarkWanted {
  order::Index first = 0;
  order::Index last = 0;
};

// For the next few seconds, the sender and its checker want to hear who holds the entries with its
// bodies. See AckRoutes.
struct AcksWanted {
  ValidatorId checker = 0;
  uint16_t holders = 0;    // The leader waits until it knows of so many.
  bool for_seals = false;  // The sender also wants to hear of the entries that close seals.
};

// Asks the leader for the next seal although nothing has committed, so that it dates the present.
struct EmptySealWanted {
  ledger::SealNumber number = 0;
};

// From every validator to the leader, while an act has named a format that the ledger lacks.
struct FormatReport {
  ledger::Format newest{};  // That the sender's release can write.
};

// The latest time that the sender believes to have come. See DateLimit.
struct ClockReport {
  uint64_t unix_time_ms = 0;
  bool wants_reply = false;
};

// A voter's clock has reached this time, while that seal was its newest. See ClockEvidence.
struct SignedClock {
  ValidatorId signer = 0;
  ledger::SealNumber seal = 0;
  uint64_t unix_time_ms = 0;
  crypto::Signature signature;
};

struct SignedClocks {
  std::vector<SignedClock> all;
  bool wants_reply = false;
};

// Part of an encoded Message.
struct Fragment {
  uint64_t message = 0;  // The same in all its fragments.
  uint64_t total = 0;
  uint64_t offset = 0;
  Bytes bytes;
};

using Message = std::variant<
    order::Message, CheckRequest, CheckReply, BodyCopy, BodiesWanted, Proposal, SealsWanted,
    SealCopies, SealSigned, Fragment, Mark, MarkWanted, CheckDeclined, Ping, Pong, EmptySealWanted,
    HoldingWanted, HoldingReport, SegmentsWanted, SegmentCopies, BlocksWanted, BlocksCopy,
    SnapshotWanted, SnapshotCopy, SpentWanted, SpentCopy, SetNews, ChangeReport, FormatReport,
    SignedBody, order::LinkReport, ClockReport, CertificateWanted, ledger::Certificate, ChainWanted,
    ChainCopy, BadProofFound, SpentSumWanted, SpentSum, SignedClocks, ShardsLacking, ContentWanted,
    ContentCopy, DistanceReport, Parcel, BodyWasLate, CatchingUp, AcksWanted>;

// Whether release 0.6 lacks this kind. New kinds go at the end of their lists.
bool is_new_kind(const Message& message);
SharedBytes encode_message(const Message& message);
Result<Message> decode_message(ByteView bytes);

struct OrderBodies {
  std::vector<BodyId> ids;
  uint64_t unix_time_ms = 0;  // By which the acts among them expire.
};

struct CloseSeal {
  uint64_t unix_time_ms = 0;
  bool even_if_empty = false;
};

// Closes a seal, even an empty one, that raises the ledger to the format that is wanted.
struct SwitchFormat {
  uint64_t unix_time_ms = 0;
  ledger::Format format{};
};

// Closes a seal, even an empty one, that records one more segment as coded.
struct RecordSegment {
  uint64_t unix_time_ms = 0;
  ledger::CodedHistory coded;
  std::vector<crypto::Signature> signatures;  // One for each holding.
};

// Closes a seal, even an empty one, that records the next update of the validators' set.
struct RecordUpdate {
  uint64_t unix_time_ms = 0;
  ledger::SignedUpdate update;
};

// Closes a seal, even an empty one, that records the ledger::CallOff which the last seal left due.
struct RecordCallOff {
  uint64_t unix_time_ms = 0;
};

using Command =
    std::variant<OrderBodies, CloseSeal, SwitchFormat, RecordSegment, RecordUpdate, RecordCallOff>;

Bytes encode_command(const Command& command);
// Fails on a later release's command. A validator that passed over one would go on with another
// ledger than those that carried it out.
Result<Command> decode_command(ByteView bytes);
// For an entry of this validator's log, which admits only commands that decode.
Command command_of(const order::Payload& payload);
std::vector<BodyId> bodies_of(Command command);
uint64_t date_of(const Command& command);

}  // namespace pledger::validator
