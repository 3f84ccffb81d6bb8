#include "validator/batches/spreader.h"

namespace pledger::validator {
namespace {

constexpr Duration kSentRememberedFor = 3s;

}  // namespace

// The far ones leave before the near, since they have the longer way. The near go in the order of
// the leader's broadcasts, so that the followers who get an entry first got its bodies first.
void Spreader::spread(std::span<const SignedBody> bodies, Leader when) {
  const Route route = routes_.choose(leader_());
  const auto each_to_leader = [&] {
    for (const SignedBody& body : bodies) send_to_leader(body, route);
  };
  if (when == Leader::first) each_to_leader();
  for (const Route::Leg& leg : route.legs) {
    for (const SignedBody& body : bodies) send_along(receivers_of(body, leg), body.id, body.body);
  }
  for (const ValidatorId peer : route.direct) {
    for (const SignedBody& body : bodies) context_.send(peer, body.copy_for(peer));
  }
  if (when == Leader::last) each_to_leader();

  std::vector<Route::Leg> legs = route.legs;
  std::ranges::copy(route.legs_by_leader, std::back_inserter(legs));
  if (legs.empty()) return;
  for (const SignedBody& body : bodies) remember({body.id, context_.now(), legs});
}

void Spreader::send_to_leader(const SignedBody& body, const Route& route) const {
  if (!route.leader) return;
  Parcel parcel{body.copy_for(*route.leader)};
  for (const Route::Leg& leg : route.legs_by_leader)
    parcel.onward.push_back(receivers_of(body, leg));
  context_.send(*route.leader, parcel.onward.empty() ? Message(parcel.copy) : Message(parcel));
}

// The sender may know the courier for up to date, and this validator not yet be connected to it.
// The parcel is then lost like any other message.
void Spreader::send_along(const Receivers& leg, const BodyId& id, const SharedBody& body) const {
  const ValidatorId courier = leg.ids.front();
  if (courier == context_.self()) return;
  context_.send(courier, leg.ids.size() == 1 ? Message(copy_for(leg, 0, id, body))
                                             : Message(parcel_for_first(leg, id, body)));
}

void Spreader::note_handed_over(const BodyId& id, ValidatorId to) {
  remember({id, context_.now(), {}, to});
}

void Spreader::remember(Sent sent) {
  while (!sent_.empty() && sent_.front().at < sent.at - kSentRememberedFor) sent_.pop_front();
  sent_.push_back(std::move(sent));
}

void Spreader::receive(ValidatorId from, Parcel parcel) {
  if (!is_well_addressed(parcel, context_.id_limit()))
    return context_.refuse(from, {"malformed", "its parcel is wrongly addressed"});
  const BodyId id = parcel.copy.id;
  exchange_.receive({from, from == leader_()}, std::move(parcel.copy));
  parcel.copy = {id};
  exchange_.when_checked(id,
                         lifetime_.guard([this, parcel = std::move(parcel)] { pass_on(parcel); }));
}

void Spreader::pass_on(const Parcel& parcel) const {
  const BodyId& id = parcel.copy.id;
  // The copy that was checked, since the one that came with this id may be another.
  const SharedBody body = bodies_.find(id);
  if (!body) return;
  for (const Receivers& leg : parcel.onward) send_along(leg, id, body);
  for (size_t place = 0; place < parcel.receivers.ids.size(); ++place) {
    const ValidatorId peer = parcel.receivers.ids[place];
    if (peer != context_.self()) context_.send(peer, copy_for(parcel.receivers, place, id, body));
  }
}

// Only an origin passes on another's word, and only to the validator that spread its body.
void Spreader::receive(ValidatorId from, const BodyWasLate& late) {
  const auto sent = std::ranges::find(sent_.rbegin(), sent_.rend(), late.id, &Sent::id);
  if (sent == sent_.rend() || sent->at < context_.now() - kSentRememberedFor) return;
  if (sent->handed_to && from == late.waiter) context_.send(*sent->handed_to, late);
  for (const Route::Leg& leg : sent->legs) {
    if (std::ranges::count(leg, late.waiter) > 0) routes_.was_late(leg.front(), sent->at);
  }
}

}  // namespace pledger::validator
