// A seal is the immutable record of everything ordered since the last one. The chain of seals is
// the ledger: wallets read it as the feed, a validator catches up from it, and audit replays it.
#pragma once

#include "base/result.h"
#include "ledger/fields.h"
#include "ledger/record.h"
#include "ledger/spent_hash.h"
#include "ledger/tree.h"

namespace pledger::ledger {

using PartHash = Digest<struct PartHashTag>;
using OutlineHash = Digest<struct OutlineHashTag>;

// A seal is stored and served as three files, so that each reader fetches only what it needs.
enum class Part : uint8_t { scan, detail, evidence };
constexpr Part last_value(Part) { return Part::evidence; }
inline constexpr std::array kParts{Part::scan, Part::detail, Part::evidence};
constexpr size_t index_of(Part part) { return static_cast<size_t>(part); }

// The consensus log entry that closed a seal. Zero for the genesis and for filler.
struct LogPoint {
  uint64_t index = 0;
  uint64_t term = 0;
  bool operator==(const LogPoint&) const = default;
};

struct SealHeader {
  SealNumber number = 0;
  SealHash previous;  // For seal 1, the ledger's id.
  LogPoint closed_at;
  uint64_t unix_time_ms = 0;  // By a majority of the validators' clocks, never going back.
  Position end = 0;           // Records committed up to and including this seal.
  Root root;
  std::array<PartHash, kParts.size()> parts;
  SpentHash spent;                 // Of every nullifier since the genesis. Zero in format 1.
  Format format = kCurrentFormat;  // Of its rows and files. Filler may be in format 1.
  OutlineHash outlines;            // See outline.h. Zero before format 3.
  bool operator==(const SealHeader&) const = default;

  static void layout(auto& self, Format format, auto&& fields) {
    fields(self.number, self.previous, self.closed_at, self.unix_time_ms, self.end, self.root,
           self.parts);
    if (format != Format::v1) fields(self.spent);
    if (format >= Format::v3) fields(self.outlines);
  }
};

// It covers every effect since the genesis, so it is also the digest of the state.
SealHash hash_of(const SealHeader& header);

// Rows are one for each position. An act's rows are zero apart from its leaf.
struct ScanRow {
  TreeHash leaf;
  Delivery delivery;
  Format format = kCurrentFormat;

  static void layout(auto& self, Format, auto&& fields) { fields(self.leaf, self.delivery); }
};

struct DetailRow {
  Nullifiers nullifiers;
  OwnBox own_box;
  ContractId contract;  // Zero in format 1, whose rows do not name it.
  Format format = kCurrentFormat;

  static void layout(auto& self, Format format, auto&& fields) {
    fields(self.nullifiers, Fixed{self.own_box, shape_of(format).own_box_bytes});
    if (format != Format::v1) fields(self.contract);
  }
};

// The bytes that one row takes in a seal's file.
template <class Row>
size_t row_size(Format format) {
  size_t bytes = 0;
  auto count = [&](const void*, size_t size) { bytes += size; };
  encode_unmarked(count, format, Row{});
  return bytes;
}

// The rows that a transaction has once it commits.
ScanRow scan_row_of(const Statement& statement);
DetailRow detail_row_of(const Statement& statement);

// An act, as every wallet learns of it.
struct ActNotice {
  Position position = 0;
  RecordId id;
  Bytes proposal;
  bool operator==(const ActNotice&) const = default;
};

// The places among a seal's changes of the sums that its outline leaves out.
using RunningSums = std::vector<uint32_t>;

// What every wallet reads. `changes` has the last value of each entry that was written.
struct Scan {
  std::vector<ScanRow> rows;
  std::vector<FieldChange> changes;
  std::vector<ActNotice> acts;  // From format 2.
  RunningSums running_sums;     // From format 3.
};

// All that a wallet needs in order to read on after a seal.
struct PublicState {
  SealHeader header;
  Frontier frontier;
  std::vector<FieldChange> fields;
};

// The field of kSystem that names the newest seal with a PublicState. Each such state therefore
// names the one before it.
inline constexpr const char* kStateSealField = "state_seal";
SealNumber state_seal_of(const Fields& fields);  // Zero for none.

// What restores, viewers and banks read as well.
struct Detail {
  std::vector<DetailRow> rows;
  // As of the seal before. From format 2, every seal with an act has it, apart from the genesis, so
  // that a member whom the act admits need not read the ledger's past.
  std::optional<PublicState> state_before;
};

// The rest of a transaction, beside its two rows.
struct Remainder {
  ContractId contract;
  Anchor anchor;
  Transcript transcript;
  Commitments notes;
  Proof proof;
  RequestKeys keys;
  Format format = kCurrentFormat;
  Tag hint;  // From format 3. It is here too, so that a validator's start reads only this file.

  static void layout(auto& self, Format format, auto&& fields) {
    fields(self.contract, self.anchor, self.transcript, self.notes, self.proof,
           Fixed{self.keys, shape_of(format).request_keys});
    if (format >= Format::v3) fields(self.hint);
  }
};

// A transaction that did not commit. Later state could make it hold, so its verdict is kept until
// its anchor leaves the window.
struct Abort {
  RecordId id;
  SealNumber anchor = 0;
  Receipt receipt;
  bool operator==(const Abort&) const = default;
};

// What validators and audit read as well. An act covers its transactions' rows and its own.
// A seal with rows but no `records` is filler, which ages a test ledger: its rows have no proofs,
// their nullifiers count as scoped, and their leaves stand in for ids.
struct Evidence {
  std::vector<std::variant<Remainder, Act>> records;
  std::vector<Abort> aborts;
};

struct Seal {
  SealHeader header;
  Scan scan;
  Detail detail;
  Evidence evidence;
};

// A seal's files, indexed by Part. Each starts with its format; the scan file then has the header.
using SealFiles = std::array<Bytes, kParts.size()>;

size_t size_of(const SealFiles& files);

// Encodes the seal, and fills in its header's part hashes.
SealFiles encode_seal(Seal& seal);
// Replaces the header in encoded files. The part hashes do not cover it.
void write_header(const SealHeader& header, SealFiles& files);

// Each reader checks the file against the header's hash of it.
Result<SealHeader> read_header(ByteView scan_file);
Result<Scan> read_scan(const SealHeader& header, ByteView scan_file);
Result<Detail> read_detail(const SealHeader& header, ByteView detail_file);
Result<Evidence> read_evidence(const SealHeader& header, ByteView evidence_file);
Result<Seal> read_seal(const SealFiles& files);

// Puts the committed records together again. Empty for filler.
Result<std::vector<Record>> records_of(const Seal& seal);

}  // namespace pledger::ledger
