#include "validator/history/content_fetch.h"

#include "store/coded/coded_folders.h"

namespace pledger::validator {
namespace {

// The giver reads a whole segment before its first reply.
constexpr Duration kPatienceForContent = 15s;

std::vector<store::Chunk> as_first_shards(const store::SegmentPlan& plan,
                                          const store::Stripes& stripes, ByteView content) {
  std::vector<store::Chunk> chunks;
  for (const store::Stripes& some : store::chunks_of(stripes)) {
    store::Chunk& chunk = chunks.emplace_back(store::Chunk{some});
    for (size_t number = 0; number < plan.needed; ++number) chunk.numbers.push_back(number);
    chunk.blocks.resize(plan.needed);
    for (size_t block = 0; block < some.count * plan.needed; ++block) {
      Bytes& shard = chunk.blocks[block % plan.needed];
      shard.insert(shard.end(), content.begin(), content.begin() + plan.block_bytes);
      content = content.subspan(plan.block_bytes);
    }
  }
  return chunks;
}

}  // namespace

// A reply to an earlier start of this validator must not match a request of this one.
ContentFetch::ContentFetch(Context& context)
    : context_(context), next_request_(context.threads.loop.unix_time_ms() << 20) {}

void ContentFetch::fetch(ValidatorId giver, const store::SegmentPlan& plan,
                         const store::Stripes& stripes, ShardFetch::Done done) {
  const uint64_t size = stripes.count * plan.stripe_bytes();
  Job& job = job_.emplace(Job{giver, plan, stripes, std::move(done), context_.now(), Bytes(size)});
  for (uint64_t offset = 0; offset < size; offset += kMaxContentBytes) {
    const store::Extent piece{offset, std::min(kMaxContentBytes, size - offset)};
    job.awaited[next_request_] = piece;
    context_.send(giver, ContentWanted{next_request_++,
                                       plan.index,
                                       {stripes.first * plan.stripe_bytes() + offset, piece.size}});
  }
}

void ContentFetch::receive(ValidatorId from, ContentCopy copy) {
  if (!job_ || from != job_->giver) return;
  Job& job = *job_;
  const auto piece = job.awaited.extract(copy.request);
  if (!piece) return;
  if (copy.content.size() != piece.mapped().size) return end(/*is_whole=*/false);
  std::ranges::copy(copy.content, job.content.data() + piece.mapped().offset);
  job.heard_at = context_.now();
  if (job.awaited.empty()) end(/*is_whole=*/true);
}

void ContentFetch::tick() {
  if (job_ && (context_.now() - job_->heard_at > kPatienceForContent ||
               !context_.transport.reaches(job_->giver))) {
    end(/*is_whole=*/false);
  }
}

void ContentFetch::end(bool is_whole) {
  Job job = std::exchange(job_, std::nullopt).value();
  if (is_whole) return job.done(as_first_shards(job.plan, job.stripes, job.content));
  job.done(fail(store::kTooFewShards, "a validator that has seals whole does not give them"));
}

}  // namespace pledger::validator
