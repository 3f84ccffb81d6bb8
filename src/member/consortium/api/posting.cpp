#include "consortium/api/posting.h"

#include "consortium/agenda.h"

namespace pledger::service {
namespace {

struct PostingRound {
  Context& context;
  Posting posting;
  size_t under_way = 0;
  std::optional<Error> error{};

  void end_one(const Result<>& result) {
    if (!result) error = result.error();
    if (--under_way == 0) error ? posting.on_error(*error) : post_all(context, posting);
  }
};

void prove_and_post(const std::shared_ptr<PostingRound>& round, const ledger::LedgerId& ledger,
                    const pool::Unproved& built) {
  Context& context = round->context;
  auto on_reply = context.lifetime.guard([round](const protocol::Reply& reply) {
    round->end_one(reply.answer == protocol::Answer::invalid
                       ? fail("internal", "a validator found a post invalid")
                       : Result<>());
  });
  context.proving.prove(
      ledger, {built.statement, built.witness},
      context.lifetime.guard([round, on_reply](const Result<ledger::Transaction>& post) {
        if (!post) return round->end_one(fail(post.error()));
        round->context.wallet.client().submit(*post, on_reply, {}, wallet::Client::First::any);
      }));
}

Result<> begin_round(Context& context, const Posting& posting, const wallet::SealView& head) {
  PLEDGER_TRY(context.wallet.follower().check_key());
  const notes::Member& self = *context.wallet.follower().self();
  if (self.role != notes::Role::bank || self.retired) {
    return fail("not_allowed", "only a bank can post; give the proposal to one as a file");
  }
  const consortium::PublicView view = public_view(context);
  auto missing = missing_posts(view, self.id, posting.posts);
  PLEDGER_TRY(missing);
  if (missing->empty()) return posting.then(view);
  missing->resize(std::clamp<size_t>(context.proving.slots(), 1, missing->size()));
  const auto round =
      std::make_shared<PostingRound>(PostingRound{context, posting, missing->size()});
  const notes::SpendingKey key = notes::spending_key(context.setup.seed);
  for (const auto& [slot, content] : *missing) {
    const auto built = build_post(view.pool, key, head.anchor(), slot, content);
    built ? prove_and_post(round, head.ledger, *built) : round->end_one(fail(built.error()));
  }
  return {};
}

}  // namespace

void post_all(Context& context, const Posting& posting) {
  const Result<> begun = posting.with_fresh_seal([&context, posting](const wallet::SealView& head) {
    if (const Result<> going = begin_round(context, posting, head); !going)
      posting.on_error(going.error());
    return Result<>();
  });
  if (!begun) posting.on_error(begun.error());
}

}  // namespace pledger::service
