#include "disclosure/block_fetch.h"

#include "crypto/random.h"
#include "protocol/envelope.h"

namespace pledger::disclosure {
namespace {

constexpr size_t kMostOpenBlocks = 64;
constexpr size_t kWordsForNotIndexed = 4;
constexpr Duration kBlockTimeout = std::chrono::seconds(10);
constexpr Duration kPauseAfterFailure = std::chrono::milliseconds(100);
constexpr Duration kLongestWithoutBlock = std::chrono::minutes(1);

}  // namespace

std::span<const ledger::SealHeader> proved_headers(const protocol::BlockHeaders& reply,
                                                   ledger::SealBlock block,
                                                   const wallet::SealView& head,
                                                   const ledger::ValidatorSet& validators) {
  const ledger::SealHeader* last = reply.find(std::min(block.last(), head.header.number));
  if (last == nullptr || !reply.is_chain_of(block)) return {};
  const ledger::SealHeader* own = reply.find(head.header.number);
  const auto& certificate = reply.certificate;
  const bool is_proved = (own != nullptr && *own == head.header) ||
                         (last->number == block.last() &&
                          is_in_index(head.fields, block, hash_of(*last), reply.lists)) ||
                         (certificate && certificate->seal.hash == hash_of(reply.headers.back()) &&
                          check_certificate(validators, *certificate));
  return {reply.headers.data(), is_proved ? last + 1 : reply.headers.data()};
}

BlockFetch::BlockFetch(Loop& loop, wallet::Client& client, wallet::Transport& transport,
                       wallet::SharedSeal head, std::set<ledger::SealNumber> seals)
    : loop_(loop),
      client_(client),
      transport_(transport),
      head_(std::move(head)),
      seals_(std::move(seals)),
      last_gain_(loop.now()) {
  for (const ledger::SealNumber seal : seals_) {
    const auto block = ledger::SealBlock::of(seal);
    if (!unasked_.empty() && unasked_.back() == block) continue;
    unasked_.push_back(block);
  }
  ask_more();
}

void BlockFetch::ask_more() {
  for (; open_ < kMostOpenBlocks && !unasked_.empty(); ++open_, unasked_.pop_back()) {
    std::swap(unasked_.back(), unasked_[crypto::random_below(unasked_.size())]);
    ask({unasked_.back(), crypto::random<uint16_t>()});
  }
  if (open_ == 0) outcome_ = std::move(headers_);
}

// Each block begins at a random validator, so that none sees many blocks of one extract.
void BlockFetch::ask(Wanted wanted) {
  client_.follow_validators();
  const ledger::SharedSet set = client_.validators().set();
  const ledger::ValidatorIds& voters = set->voters();
  const uint32_t validator = voters[(wanted.first_validator + wanted.tries) % voters.size()];
  // Where the numbers of relays and voters share a factor, the same pairs must not come for ever.
  const uint32_t route =
      (client_.routes().best() + wanted.tries + wanted.tries / voters.size()) % transport_.routes();
  ++wanted.tries;
  auto call =
      protocol::encrypt_call(head_->ledger, set->ever()[validator].info.envelope,
                             protocol::Fetch{protocol::Fetch::Kind::block, wanted.block.number});
  transport_.post(route, validator, std::move(call.envelope), kBlockTimeout,
                  lifetime_.guard([this, wanted, key = call.reply_key](wallet::Response response) {
                    on_reply(wanted, protocol::open_block(key, response.body));
                  }));
}

void BlockFetch::on_reply(Wanted wanted, const Result<protocol::BlockHeaders>& reply) {
  if (outcome_) return;
  const ledger::SharedSet set = client_.validators().set();
  const auto proved = reply ? proved_headers(*reply, wanted.block, *head_, *set)
                            : std::span<const ledger::SealHeader>();
  for (const ledger::SealHeader& header : proved) {
    if (seals_.contains(header.number) || seals_.contains(header.number + 1))
      headers_[header.number] = header;
  }
  if (!proved.empty()) {
    last_gain_ = loop_.now();
    --open_;
    return ask_more();
  }
  const ledger::SealHeader* last = reply ? reply->find(wanted.block.last()) : nullptr;
  if (last != nullptr && last->format < ledger::Format::v4) ++wanted.not_indexed;
  if (wanted.not_indexed >= kWordsForNotIndexed) {
    outcome_ = fail(kNotIndexed, "the ledger's index does not have this seal");
  } else if (loop_.now() - last_gain_ > kLongestWithoutBlock) {
    outcome_ = fail("ledger_unreachable", "no validator has given the seals' headers; try again");
  } else {
    loop_.after(kPauseAfterFailure, lifetime_.guard([this, wanted] { ask(wanted); }));
  }
}

}  // namespace pledger::disclosure
