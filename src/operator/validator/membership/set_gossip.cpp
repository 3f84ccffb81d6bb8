#include "validator/membership/set_gossip.h"

namespace pledger::validator {
namespace {

constexpr Duration kTellGap = 250ms;

}  // namespace

SetGossip::SetGossip(Context& context)
    : context_(context),
      last_told_(context.self()),
      alarm_(context.threads.loop, [this] { tell_next(); }) {
  alarm_.ring_soon();
}

void SetGossip::receive(ValidatorId from, const SetNews& news) {
  context_.learn(news.updates);
  const uint64_t own = context_.validators()->version();
  // Updates that did not hold get no answer, or the two would go on for ever.
  if (news.version < own || (news.version > own && news.updates.empty())) {
    context_.send(from, context_.news_since(news.version));
  }
}

void SetGossip::tell_next() {
  alarm_.ring_by(context_.now() + kTellGap);
  const uint64_t version = context_.validators()->version();
  last_told_ = context_.member_after(last_told_);
  if (version > 0 && last_told_ != context_.self()) context_.send(last_told_, SetNews{version});
}

}  // namespace pledger::validator
