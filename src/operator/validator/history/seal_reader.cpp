#include "validator/history/seal_reader.h"

#include <spdlog/spdlog.h>

#include "store/coded/catalogue.h"

namespace pledger::validator {
namespace {

constexpr size_t kMaxReading = 8;
constexpr size_t kMaxWaiting = 40;
constexpr size_t kMaxOpenSegments = 16;
constexpr size_t kFrameBytes = sizeof(uint32_t);
// A reader hears nothing until its read ends, so after this no further segment is rebuilt for it.
constexpr Duration kLongestRead = 500ms;
constexpr Duration kReadComplaintGap = 10s;

}  // namespace

// One thread at a time has it.
struct SealReader::Read {
  SealRange range;
  Callback<std::vector<ledger::SealFiles>> done;
  Instant asked_at;
  std::vector<ledger::SealFiles> seals;
  size_t bytes = 0;
  std::vector<ledger::SealFiles> coming;  // From one segment, filled part by part.

  ledger::SealNumber next() const { return range.first + seals.size() + coming.size(); }
  bool wants_more() const { return next() < range.first + range.count && bytes <= range.max_bytes; }
  bool wants(ledger::Part part) const { return range.part.value_or(part) == part; }

  Result<> take_whole(const store::Archive& archive) {
    while (wants_more()) {
      ledger::SealFiles files;
      for (const ledger::Part part : ledger::kParts) {
        if (!wants(part)) continue;
        auto file = archive.read(next(), part);
        PLEDGER_TRY(file);
        files[index_of(part)] = std::move(*file);
      }
      take(std::move(files));
    }
    return {};
  }

  void take(ledger::SealFiles files) {
    for (const ledger::Part part : ledger::kParts) {
      if (!wants(part)) files[index_of(part)] = {};
    }
    bytes += kFrameBytes + ledger::size_of(files);
    seals.push_back(std::move(files));
  }

  void expect_from(const OpenSegment& open) {
    for (; wants_more() && next() <= open.segment.plan.last; coming.emplace_back()) {
      bytes += kFrameBytes;
      for (const ledger::Part part : ledger::kParts) {
        if (wants(part)) bytes += open.table.size_of(next(), part);
      }
    }
  }
};

void SealReader::read_from(const Context& context, std::shared_ptr<const store::Archive> archive,
                           const SealRange& range, Callback<std::vector<ledger::SealFiles>> done) {
  offload(
      context.threads.readers, context.threads.loop,
      [archive = std::move(archive), range] {
        Read read{range};
        std::ignore = read.take_whole(*archive);
        return std::move(read.seals);
      },
      std::move(done));
}

SealReader::SealReader(Context& context, std::shared_ptr<const store::Archive> archive,
                       ShardKeeper& keeper, ShardFetch& fetch,
                       Callback<ledger::SealNumber> on_damage)
    : context_(context),
      archive_(std::move(archive)),
      keeper_(keeper),
      fetch_(fetch),
      on_damage_(std::move(on_damage)) {}

void SealReader::read(const SealRange& range, Callback<std::vector<ledger::SealFiles>> done) {
  if (waiting_.size() >= kMaxWaiting) {
    return context_.threads.loop.post(
        lifetime_.guard([done = std::move(done)]() mutable { done({}); }));
  }
  waiting_.push_back(std::make_shared<Read>(range, std::move(done), context_.now()));
  start_waiting();
}

void SealReader::start_waiting() {
  for (; reading_ < kMaxReading && !waiting_.empty(); waiting_.pop_front()) {
    ++reading_;
    read_whole(waiting_.front());
  }
}

void SealReader::read_whole(const SharedRead& read) {
  offload(
      context_.threads.readers, context_.threads.loop,
      [read, archive = archive_] { return read->take_whole(*archive); },
      lifetime_.guard([this, read](const Result<>& taken) {
        if (taken || taken.error().code != store::kDamaged) return finish(read);
        on_damage_(read->next());
        read->next() <= keeper_.inventory().checked().through ? read_coded(read) : finish(read);
      }));
}

void SealReader::read_coded(const SharedRead& read) {
  const ledger::SealNumber number = read->next();
  const auto open = std::ranges::find_if(open_, [&](const SharedSegment& one) {
    return one->segment.plan.first <= number && number <= one->segment.plan.last;
  });
  if (open != open_.end()) {
    open_.splice(open_.begin(), open_, open);
    read->expect_from(**open);
    return read_parts(read, *open, 0);
  }
  offload(
      context_.threads.readers, context_.threads.loop,
      [&disk = context_.disk, count = keeper_.inventory().checked().segments, number] {
        return store::find_segment(disk, count, number);
      },
      lifetime_.guard([this, read](const Result<store::Segment>& segment) {
        if (segment) return load_hashes(read, *segment);
        if (store::is_lost(segment.error())) keeper_.suspect_description(0);
        give_up(read, segment.error());
      }));
}

void SealReader::load_hashes(const SharedRead& read, const store::Segment& segment) {
  const auto made = [this, read, segment](Result<store::StripeHashes> hashes) {
    ++reading_;
    hashes ? open_segment(read, segment, std::move(*hashes)) : give_up(read, hashes.error());
  };
  offload(
      context_.threads.readers, context_.threads.loop,
      [&disk = context_.disk, segment] { return load_stripe_hashes(disk, segment); },
      lifetime_.guard([this, read, segment, made](Result<store::StripeHashes> hashes) {
        if (hashes) return open_segment(read, segment, std::move(*hashes));
        // That takes seconds, so other reads have its turn meanwhile.
        --reading_;
        start_waiting();
        hash_source_.make(segment, made);
      }));
}

// Gives `use` the extent's bytes, off the loop, and then gives `done` its result, unless it failed.
template <class Use, class Done>
void SealReader::fetch_extent(const SharedRead& read, const store::Segment& segment,
                              const SharedHashes& hashes, store::Extent extent, Use use,
                              Done done) {
  auto decoded = lifetime_.guard([this, read, done = std::move(done)](auto result) {
    if (!result) fetch_.blocks_were_wrong();
    result ? done(std::move(result)) : give_up(read, result.error());
  });
  auto decode = [this, read, plan = segment.plan, hashes, extent, use = std::move(use),
                 decoded = std::move(decoded)](Result<std::vector<store::Chunk>> chunks) mutable {
    if (!chunks) return give_up(read, chunks.error());
    offload(
        context_.threads.readers, context_.threads.loop,
        [plan = std::move(plan), hashes, chunks = std::move(*chunks), extent,
         use = std::move(use)] {
          return decode_checked(plan, *hashes, chunks, extent).and_then(use);
        },
        std::move(decoded));
  };
  fetch_.fetch(segment, segment.stripes_of(extent), lifetime_.guard(std::move(decode)));
}

void SealReader::open_segment(const SharedRead& read, const store::Segment& segment,
                              store::StripeHashes hashes) {
  const auto shared = std::make_shared<const store::StripeHashes>(std::move(hashes));
  fetch_extent(
      read, segment, shared, store::SegmentTable::extent_in(segment),
      [segment, shared](ByteView bytes) {
        return store::SegmentTable::read(segment, bytes).map([&](store::SegmentTable table) {
          return std::make_shared<const OpenSegment>(segment, shared, std::move(table));
        });
      },
      [this, read](Result<SharedSegment> open) {
        open_.push_front(std::move(*open));
        if (open_.size() > kMaxOpenSegments) open_.pop_back();
        read_coded(read);
      });
}

void SealReader::read_parts(const SharedRead& read, const SharedSegment& open, size_t part) {
  while (part < ledger::kParts.size() && !read->wants(ledger::kParts[part])) ++part;
  if (part == ledger::kParts.size()) {
    std::ranges::move(read->coming, std::back_inserter(read->seals));
    read->coming.clear();
    return context_.now() - read->asked_at < kLongestRead ? read_whole(read) : finish(read);
  }
  const ledger::SealNumber first = read->range.first + read->seals.size();
  fetch_extent(
      read, open->segment, open->hashes,
      open->table.extent_of(ledger::kParts[part], first, read->coming.size()),
      [read, open, part, first](ByteView bytes) {
        return open->table.split(bytes, ledger::kParts[part], first, read->coming);
      },
      [this, read, open, part](const Result<>&) { read_parts(read, open, part + 1); });
}

void SealReader::read_from_archive(const SharedRead& read) {
  read->coming.clear();
  read->bytes = 0;
  const SealRange& range = read->range;
  archives_.read(range.first, range.first + range.count - 1, range.max_bytes,
                 [this, read](std::vector<ledger::SealFiles> seals) {
                   for (ledger::SealFiles& files : seals) {
                     if (read->wants_more()) read->take(std::move(files));
                   }
                   finish(read);
                 });
}

void SealReader::give_up(const SharedRead& read, const Error& error) {
  if (read->seals.empty() && archives_.is_worth_asking()) return read_from_archive(read);
  if (context_.now() >= complain_at_) {
    complain_at_ = context_.now() + kReadComplaintGap;
    spdlog::warn("cannot read coded seals: {}", error.message);
  }
  finish(read);
}

void SealReader::finish(const SharedRead& read) {
  --reading_;
  std::exchange(read->done, nullptr)(std::move(read->seals));
  start_waiting();
}

}  // namespace pledger::validator
