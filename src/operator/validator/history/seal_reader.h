#pragma once

#include <list>

#include "store/coded/segment_table.h"
#include "validator/history/archive_reader.h"
#include "validator/history/shard_keeper.h"
#include "validator/history/stripe_hash_source.h"

namespace pledger::validator {

struct SealRange {
  ledger::SealNumber first = 0;
  size_t count = 0;
  std::optional<ledger::Part> part;  // Otherwise all three.
  size_t max_bytes = 0;              // No seal is added past this, counted as the feed frames them.
};

// Gives the first seals of the range, perhaps none, with the files that were not wanted empty. It
// is for the node's loop. `done` runs there in a later task, unless the replica ends first.
using ReadSeals = std::function<void(const SealRange&, Callback<std::vector<ledger::SealFiles>>)>;

// Reads seals wherever they are: whole on this disk, coded among the validators, or in an archive.
class SealReader {
 public:
  SealReader(Context& context, std::shared_ptr<const store::Archive> archive, ShardKeeper& keeper,
             ShardFetch& fetch, Callback<ledger::SealNumber> on_damage);

  // As ReadSeals.
  void read(const SealRange& range, Callback<std::vector<ledger::SealFiles>> done);
  // The same, for those that are whole and sound in `archive`.
  static void read_from(const Context& context, std::shared_ptr<const store::Archive> archive,
                        const SealRange& range, Callback<std::vector<ledger::SealFiles>> done);

 private:
  struct Read;
  using SharedHashes = std::shared_ptr<const store::StripeHashes>;
  struct OpenSegment {
    store::Segment segment;
    SharedHashes hashes;
    store::SegmentTable table;
  };
  using SharedRead = std::shared_ptr<Read>;
  using SharedSegment = std::shared_ptr<const OpenSegment>;

  void start_waiting();
  void read_whole(const SharedRead& read);
  void read_coded(const SharedRead& read);
  void load_hashes(const SharedRead& read, const store::Segment& segment);
  void open_segment(const SharedRead& read, const store::Segment& segment,
                    store::StripeHashes hashes);
  void read_parts(const SharedRead& read, const SharedSegment& open, size_t part);
  template <class Use, class Done>
  void fetch_extent(const SharedRead& read, const store::Segment& segment,
                    const SharedHashes& hashes, store::Extent extent, Use use, Done done);
  void give_up(const SharedRead& read, const Error& error);
  void read_from_archive(const SharedRead& read);
  void finish(const SharedRead& read);

  Context& context_;
  std::shared_ptr<const store::Archive> archive_;
  ShardKeeper& keeper_;
  ShardFetch& fetch_;
  StripeHashSource hash_source_{context_, fetch_};
  ArchiveReader archives_{context_};
  Callback<ledger::SealNumber> on_damage_;
  std::deque<SharedRead> waiting_;
  size_t reading_ = 0;
  std::list<SharedSegment> open_;  // The last used come first.
  Instant complain_at_;
  Lifetime lifetime_;
};

}  // namespace pledger::validator
