#include "validator/feed/block_server.h"

#include "ledger/packed_scan.h"

namespace pledger::validator {
namespace {

constexpr size_t kMostBlocksReading = 4;
constexpr size_t kMostBlocksWaiting = 256;
constexpr size_t kScanBytesInOneRead = 16 << 20;
// A relay gives a call up soon after this.
constexpr Duration kLongestBlockRead = 8s;

}  // namespace

struct BlockServer::Job {
  const ledger::SealBlock block;
  const Source source;
  const Instant arrived;

  // For the feed's loop.
  Done done;  // Empty once it has finished.
  bool is_reading = false;
  Timer deadline{};

  // For the one thread that has the reading.
  ledger::SealNumber last = std::min(block.last(), source.newest);
  protocol::BlockHeaders reply{};

  ledger::SealNumber next() const {
    return protocol::BlockHeaders::first_of(block) + reply.headers.size();
  }
  // Whether more headers are needed, to reach a certificate that stands in for the index.
  bool takes_certificate() {
    if (reply.certificate || reply.headers.back().format >= ledger::Format::v4) return false;
    auto found = source.certificates->at_or_after(last);
    if (!found ||
        found->seal.number > std::min(source.newest, last + protocol::kMostSealsToCertificate))
      return false;
    last = found->seal.number;
    reply.certificate = std::move(found);
    return next() <= last;
  }
};

void BlockServer::serve(ledger::SealBlock block, Source source, Instant arrived, Done done) {
  const bool exists = source.newest > 0 && block <= ledger::SealBlock::of(source.newest);
  const auto job = std::make_shared<Job>(block, std::move(source), arrived, std::move(done));
  if (!exists || waiting_.size() >= kMostBlocksWaiting) return finish(job, {});
  job->deadline =
      context_.threads.feed_loop.start_timer(kLongestBlockRead, [this, job] { finish(job, {}); });
  waiting_.push_back(job);
  start_waiting();
}

void BlockServer::start_waiting() {
  for (; reading_ < kMostBlocksReading && !waiting_.empty(); waiting_.pop_front()) {
    const SharedJob job = waiting_.front();
    if (!job->done) continue;
    ++reading_;
    job->is_reading = true;
    context_.threads.readers.run([this, job] { read_headers(job); });
  }
}

void BlockServer::finish(const SharedJob& job, protocol::BlockHeaders reply) {
  if (!job->done) return;
  Loop& loop = context_.threads.feed_loop;
  const Duration into_step = (loop.now() - job->arrived) % protocol::kBlockReplyStep;
  loop.after(protocol::kBlockReplyStep - into_step,
             std::bind_front(std::exchange(job->done, nullptr), std::move(reply)));
  if (job->is_reading) --reading_;
  start_waiting();
  job->deadline.reset();
}

void BlockServer::read_headers(const SharedJob& job) {
  if (job->next() > job->last && !job->takes_certificate()) return read_lists(job);
  const ledger::SealNumber first = job->next();
  const auto whole = job->source.archive->headers_back(first, job->last);
  if (!whole.empty() && whole.front().number == first) {
    std::ranges::copy(whole, std::back_inserter(job->reply.headers));
    return read_headers(job);
  }
  read_scans(job, first, job->last + 1 - first - whole.size(), [this, job](auto scans) {
    for (const ledger::SealFiles& files : scans) {
      const auto header = ledger::read_header(files[index_of(ledger::Part::scan)]);
      if (!header) return hand_over(job);
      job->reply.headers.push_back(*header);
    }
    read_headers(job);
  });
}

void BlockServer::read_lists(const SharedJob& job) {
  const auto seals = seals_with_lists_of(job->block, job->source.newest);
  const auto level = static_cast<uint8_t>(job->reply.lists.size());
  if (level == seals.size()) return hand_over(job);
  read_scans(job, seals[level], 1, [this, job, level](auto scans) {
    const Bytes& file = scans.front()[index_of(ledger::Part::scan)];
    const auto scan = ledger::read_header(file).and_then([&](const ledger::SealHeader& header) {
      return ledger::read_packed_scan(header, file, nullptr);
    });
    auto list = scan ? ledger::index_list_in(scan->changes, level) : std::nullopt;
    if (!list) return hand_over(job);
    job->reply.lists.push_back(std::move(*list));
    read_lists(job);
  });
}

// `on_scans` gets at least one. If none can be read, the caller gets what there is so far.
void BlockServer::read_scans(const SharedJob& job, ledger::SealNumber first, size_t count,
                             OnScans on_scans) {
  auto take = [this, job, on_scans = std::move(on_scans)](
                  const std::vector<ledger::SealFiles>& scans) mutable {
    scans.empty() ? hand_over(job) : on_scans(scans);
  };
  const SealRange range{first, count, ledger::Part::scan, kScanBytesInOneRead};
  context_.threads.loop.post([this, job, range, take = std::move(take)]() mutable {
    if (context_.now() >= job->arrived + kLongestBlockRead) return;
    read_seals_(range, [this, take = std::move(take)](auto scans) mutable {
      context_.threads.readers.run(std::bind_front(std::move(take), std::move(scans)));
    });
  });
}

void BlockServer::hand_over(const SharedJob& job) {
  context_.threads.feed_loop.post([this, job] { finish(job, std::move(job->reply)); });
}

}  // namespace pledger::validator
