#include "judge/promises.h"

#include <fmt/format.h>

#include <ranges>

#include "judge/invoice_cash.h"
#include "judge/one_by_one.h"

namespace pledger::reference {
namespace {

using enum pool::Operation;

void require(bool holds, const char* promise, const Step& step, std::string_view otherwise) {
  if (!holds) throw Broken{promise, fmt::format("{}: {}", otherwise, to_string(step))};
}

std::span<const Event> events_before(const Record& record, const Event& event) {
  return {record.events.data(), &event};
}

const Event* last_commit_before(const Record& record, const Event& event, const Name& name) {
  const Event* last = nullptr;
  for (const Event& earlier : events_before(record, event)) {
    if (earlier.is(name) && earlier.has_committed()) last = &earlier;
  }
  return last;
}

const Event* return_before(const Record& record, const Event& event, const Event& payment) {
  for (const Event& earlier : events_before(record, event)) {
    const Deed& deed = earlier.deed;
    if (deed.operation == return_payment && deed.payment == payment.deed.payment) return &earlier;
  }
  return nullptr;
}

void check_unasked(const Step& step) {
  if (!step.first->sending || step.outcome == Outcome::withdrawn) return;
  const Books& books = step.first->before;
  const Deed& deed = step.deed;
  require((deed.operation == return_payment && books.is_returning(deed.payment)) ||
              (deed.operation == cancel && books.accepted_late.contains(deed.payment)) ||
              (deed.operation == return_release && deed.amount <= books.room_to_return) ||
              (deed.operation == release && step.first->ref.starts_with("CUT ")),
          "once", step, "nobody asked for it");
}

// A repayment that has committed gets another round only if a clerk tries it again, while cash is
// there that its reference has drawn since. A try after a failed round stands in for that round.
void check_round_of_repayment(const Record& record, const Step& step, const Event& repaid) {
  const auto is_a_round = [&](const Event& event) { return event.is({repay, repaid.ref}); };
  if (std::any_of(&repaid + 1, step.last, is_a_round)) return;
  const Entry& entry = *step.entry;
  bool has_drawn = false;
  bool had_cash = false;
  for (const Event* event = &repaid; event < step.last && event->at <= entry.answered; ++event) {
    has_drawn = has_drawn || (event->is({draw, repaid.ref}) && event->has_committed());
    const bool was_outdated = (event + 1)->position < entry.read;
    had_cash = had_cash || (has_drawn && !was_outdated &&
                            cash_left_for(record, repaid.ref, event->position + 1) > Amount{});
  }
  require(entry.is_tried_again && had_cash, "once", step, "it had taken effect already");
}

void check_once(const Record& record, const Step& step) {
  const Order& order = step.entry->order;
  require(step.deed.other == order.other &&
              (step.deed.amount == order.amount || order.operation == accept),
          "once", step, "it is not what was entered");
  const Event* earlier =
      last_commit_before(record, *step.last, name_of(step.deed.operation, order.ref));
  if (earlier == nullptr) return;
  if (order.operation == repay) return check_round_of_repayment(record, step, *earlier);
  if (!step.last->has_committed()) return;
  require(order.operation == stop || order.operation == resume ||
              (step.deed.operation == pay && return_before(record, *step.last, *earlier)),
          "once", step, "it had taken effect already");
}

void check_approval(const Step& step) {
  const Entry& entry = *step.entry;
  if (entry.was_rejected) {
    return require(step.outcome >= Outcome::rejected, "approval", step, "it was rejected");
  }
  require(step.outcome != Outcome::rejected, "approval", step, "nobody rejected it");
  require(step.outcome == Outcome::withdrawn ||
              (entry.started && *entry.started <= step.first->sending->at),
          "approval", step, "nobody had approved it");
}

// From format 4 on the ledger has the reason, and every answer must give it. Before that only the
// store that withdrew the request knows, unless an image has replaced it.
bool is_called_overtaken(const Record& record, const Step& step) {
  const bool is_recorded = record.format >= ledger::Format::v4;
  const auto may_have_forgotten = [&](Instant now) {
    return std::ranges::any_of(record.images_put_back,
                               [&](Instant at) { return step.began < at && at <= now; });
  };
  const auto is_right = [&](const Sighting& sighting) {
    const nlohmann::json& view = sighting.view;
    if (view.at("ref") != step.last->ref || view.at("receipt").is_null() ||
        view["receipt"].at("position") != step.last->position ||
        view.at("operation") != to_string(step.last->deed.operation)) {
      return true;
    }
    if (!is_recorded && (sighting.copy != step.entry->copy || may_have_forgotten(sighting.at)))
      return true;
    return view.at("reason").is_object() && view["reason"].value("overtaken", false) &&
           view["reason"].at("code") == (is_recorded ? "overtaken" : "withdrawn");
  };
  return step.first->is_overtaken == is_recorded && std::ranges::all_of(record.sightings, is_right);
}

// Whether the wallet said so, and had cause: a later request of its clerk or file had gone ahead,
// and somebody else acted before it ended. A colleague counts only behind a request that was
// parked.
bool was_overtaken(const Record& record, const Step& step) {
  // An act can fail a colleague's proof that had begun, and whose gains the request counted on.
  constexpr Duration kTimeOfAProof = std::chrono::seconds(1);
  const size_t index = step.entry - record.entries.data();
  // A restarted wallet cannot know whether the later one has left.
  const bool has_restarted = std::ranges::any_of(
      record.restarts, [&](Instant at) { return at > step.began && at < step.ended; });
  // A later request that a freeze has refused stands in the way of one that meets the thaw.
  const auto has_gone_ahead = [&](const Attempt& attempt) {
    const Event* ending = record.ending(attempt);
    if (ending == nullptr || ending->sending->at >= step.ended) return false;
    const auto thaws = [](const Event& event) { return event.freezes == false; };
    return ending->has_committed() || (ending->outcome == Outcome::frozen && ending < step.first &&
                                       (step.deed.is_pair || step.deed.operation == grant) &&
                                       std::any_of(ending, step.first, thaws));
  };
  const bool is_followed = std::ranges::any_of(record.entries, [&](const Entry& later) {
    return std::ranges::count(later.follows, index) > 0 && later.entered < step.ended &&
           (has_restarted || std::ranges::any_of(later.attempts, has_gone_ahead));
  });
  const bool was_parked = std::ranges::any_of(step.entry->follows, [&](size_t earlier) {
    const Entry& above = record.entries[earlier];
    const bool is_repeated = step.entry->is_row ? above.entered != step.entry->entered
                                                : above.is_row || above.clerk != step.entry->clerk;
    return above.started != above.entered || is_repeated;
  });
  const auto is_anothers = [&](const Event& event) {
    return !event.sending || event.sending->copy != step.entry->copy;
  };
  const bool has_cause = std::ranges::any_of(events_before(record, *step.first), [&](auto& event) {
    const bool was_news =
        event.position >= step.entry->read || event.at + kTimeOfAProof >= step.began;
    return was_news && (was_parked || is_anothers(event));
  });
  // After a restart a colleague's gain can lift an earlier refusal, which then takes its amount.
  const bool has_colleague = std::ranges::any_of(record.entries, [&](const Entry& other) {
    const auto commits = [&](const Attempt& attempt) {
      return record.ending(attempt) != nullptr && record.ending(attempt)->has_committed();
    };
    return &other != step.entry && other.entered < step.ended &&
           std::ranges::any_of(other.attempts, commits) &&
           std::ranges::count(other.follows, index) == 0 &&
           std::ranges::count(step.entry->follows, size_t(&other - record.entries.data())) == 0;
  });
  // An image that reads a later request's commit cannot know what this one was to get.
  const bool is_forgotten = std::ranges::any_of(record.images_put_back, [&](Instant at) {
    return at > step.began && at < step.first->sending->at &&
           std::ranges::any_of(
               record.entries,
               [&](const Entry& later) {
                 return std::ranges::count(later.follows, index) > 0 &&
                        std::ranges::any_of(later.attempts, [&](const Attempt& attempt) {
                          return has_gone_ahead(attempt) &&
                                 record.ending(attempt)->sending->at < at;
                        });
               });
  });
  return is_called_overtaken(record, step) && is_followed &&
         (has_cause || is_forgotten || (has_restarted && has_colleague));
}

void check_pair(const Record& record, const Step& step) {
  const Event& drawing = *record.ending(step.entry->attempts.front());
  // Another copy may have ended the payment while the call was under way.
  const Event& paying = step.entry->attempts.size() == 2 ? *record.ending(step.entry->attempts[1])
                                                         : *record.last({pay, drawing.ref});
  if (step.deed.draws) {
    require(&paying == &drawing + 1 && paying.position == drawing.position &&
                paying.has_committed() == drawing.has_committed(),
            "whole_pair", step, "its halves ended apart");
    require(step.outcome != Outcome::withdrawn || step.entry->was_rejected ||
                was_overtaken(record, step),
            "no_false_refusal", step, "nobody withdrew it");
  } else if (step.outcome == Outcome::committed) {  // Another copy ended the other half.
    require(paying.has_committed() && drawing.has_committed(), "whole_pair", step,
            "half of it committed");
  }
}

// A pair whose payment came back still has its cash, unless the party has spent that.
void check_cash_of_retried_pair(const Record& record, const Step& step) {
  const Order& order = step.entry->order;
  const Event* drawing = last_commit_before(record, *step.first, {draw, order.ref});
  if (drawing == nullptr) return;
  const Event* paying = last_commit_before(record, *step.first, {pay, order.ref});
  const Event* back = paying ? return_before(record, *step.first, *paying) : nullptr;
  const auto cash_after = [&](const Event& event) {
    const auto next = std::ranges::upper_bound(record.events, event.position, {}, &Event::position);
    return std::min(std::to_address(next), step.first)->before.cash;
  };
  // The ledger's order says nothing of these two. `check_one_by_one` must put the payment first.
  // Its books know no references, so it would let a retry pass its own clerk's or file's repayment.
  const auto is_simultaneous = [&, unknown = surprises(record, step)](const Event& repayment) {
    for (const size_t earlier : step.entry->follows) {
      for (const Attempt& attempt : record.entries[earlier].attempts) {
        if (record.ending(attempt) == &repayment) return false;
      }
    }
    return repayment.position == step.first->position ||
           (std::ranges::count(unknown, &repayment) > 0 && repayment.at >= step.began);
  };
  bool is_spent = false;
  for (const Event& event : record.events) {
    if (!event.sending || !event.has_committed() || event.is({pay, order.ref})) continue;
    if (event.deed.operation != repay && event.deed.operation != pay) continue;
    if (back == nullptr || &event < std::max(back, drawing) || &event > step.first) continue;
    const bool leaves_too_little =
        event.is({repay, order.ref}) &&
        cash_left_for(record, order.ref, event.position) < event.deed.amount + order.amount;
    is_spent = is_spent || (leaves_too_little && !is_simultaneous(event)) ||
               cash_after(event) < order.amount;
  }
  Amount left = cash_left_for(record, order.ref, step.first->position);
  for (const Event& event : record.events) {
    const bool is_beside_it = event.position == step.first->position && event.has_committed();
    if (is_beside_it && step.deed.draws && event.is({repay, order.ref})) left -= event.deed.amount;
  }
  const bool is_first_payment = std::none_of(
      drawing, step.first, [&](const Event& event) { return event.is({pay, order.ref}); });
  if (step.outcome == Outcome::no_cash && !is_first_payment) {
    require(order.amount > drawing->deed.amount, "no_false_refusal", step,
            "it could have paid with its cash, or else have drawn afresh");
  }
  if (step.outcome != Outcome::committed) return;
  if (step.deed.draws) {
    return require(left < std::min(order.amount, drawing->deed.amount), "once", step,
                   "the cash of its first draw was there");
  }
  const bool had_cash = is_first_payment || left >= order.amount;
  require(!is_spent && (had_cash || !surprises(record, step).empty()), "own_cash", step,
          "it paid with another invoice's cash");
}

bool are_opposite_switches(const Entry& one, const Entry& other) {
  const std::set operations{one.order.operation, other.order.operation};
  return operations == std::set{stop, resume} && one.order.other == other.order.other;
}

bool is_stopped_by(const Entry& acceptance, const Entry& other) {
  return acceptance.order.operation == accept && other.order.operation == stop &&
         acceptance.order.other == other.order.other;
}

// Whether it is a resumption, and a stop of its line has the last word. Another copy's must have
// committed while it was open. At its own copy that must have been entered or approved by then.
bool is_overruled(const Record& record, const Step& step) {
  return std::ranges::any_of(record.entries, [&](const Entry& other) {
    if (step.deed.operation != resume || !are_opposite_switches(*step.entry, other)) return false;
    if (other.copy == step.entry->copy && other.started > step.entry->entered &&
        other.started < step.ended) {
      return true;
    }
    const Event* ending = record.ending(other.attempts.at(0));
    return ending->sending->copy != step.entry->copy && ending->has_committed() &&
           ending->at >= step.entry->entered && ending < step.first;
  });
}

// Whether the acceptance awaited a person at that time, or followed a request that did. That one
// must concern its line, or else take the cash which the acceptance frees.
bool was_behind_a_person(const Record& record, const Entry& acceptance, Instant at) {
  const auto is_held = [at](const Entry& entry) {
    return entry.entered <= at && (!entry.started || *entry.started > at);
  };
  std::set<const Entry*> above;
  for (const size_t index : acceptance.follows) {
    const Order& order = record.entries[index].order;
    if (order.other == acceptance.order.other || order.operation == pay || order.operation == repay)
      above.insert(&record.entries[index]);
  }
  for (const Entry& each : record.entries | std::views::reverse) {
    if (!above.contains(&each)) continue;
    for (const size_t earlier : each.follows) above.insert(&record.entries[earlier]);
  }
  return is_held(acceptance) ||
         std::ranges::any_of(above, [&](auto* one) { return is_held(*one); });
}

// A stop waits for no person. So it ends the acceptances above it on its line that do.
bool was_passed_by_a_stop(const Record& record, const Step& step) {
  const size_t index = step.entry - record.entries.data();
  return std::ranges::any_of(record.entries, [&](const Entry& later) {
    return is_stopped_by(*step.entry, later) && std::ranges::count(later.follows, index) > 0 &&
           later.started && *later.started < step.ended && is_called_overtaken(record, step) &&
           was_behind_a_person(record, *step.entry, *later.started);
  });
}

void check_payment_behind_draw(const Record& record, const Step& step) {
  const Event* drawing = step.entry->draw ? record.ending(*step.entry->draw) : nullptr;
  if (step.outcome == Outcome::withdrawn) {
    // A wallet also withdraws an answer that awaits approval, to return that payment itself.
    require((drawing && (!drawing->has_committed() || drawing->deed.amount != step.deed.amount)) ||
                step.first->before.is_returning(step.deed.payment) || is_overruled(record, step) ||
                was_overtaken(record, step) || was_passed_by_a_stop(record, step),
            "no_false_refusal", step, "nobody withdrew it");
  } else if (step.outcome == Outcome::committed && step.entry->draw) {
    require(drawing && drawing->has_committed() && drawing < step.first, "own_cash", step,
            "it did not wait for its draw");
  }
}

// The books ahead of the step, had some events not come, nor the returns of those. Nobody sees the
// middle of a transaction, so it may dip into a reserve that the rest of it makes good.
Books without(const Record& record, const Step& step, std::span<const Event* const> left_out) {
  const auto is_left_out = [&](const Event& event) {
    return std::ranges::any_of(left_out, [&](const Event* other) {
      return other == &event ||
             (event.deed.operation == return_payment && other->deed.operation == pay &&
              other->deed.payment == event.deed.payment);
    });
  };
  Books books = record.opening;
  for (const Event& event : record.events) {
    if (event.freezes || !event.has_committed() || is_left_out(event)) continue;
    const Books& judged_by = event.position == step.first->position ? books : event.before;
    if (&event < step.first) books.commit(event.deed, judged_by.taken(event.deed));
    if (&event <= step.last || event.position != step.last->position) continue;
    if (event.deed.operation == repay) books.room += event.deed.amount;
    if (event.deed.operation == draw) books.cash += event.deed.amount;
  }
  return books;
}

void check_bounds(const Record& record, const Step& step) {
  const Deed& deed = step.deed;
  // A write-off leaves the same books on either side of a payback.
  if (step.outcome != Outcome::committed || deed.operation == write_off) return;
  const std::set<Outcome> objections = without(record, step, {}).objections(deed);
  if (objections.empty()) return;
  const std::vector<const Event*> unknown = surprises(record, step);
  for (size_t first = 0; first < unknown.size(); ++first) {
    if (without(record, step, std::span(unknown).subspan(first)).objections(deed).empty()) return;
  }
  require(deed.operation != accept, "wiring", step, "the line had turned that payment away");
  require(deed.operation != pay || !objections.contains(Outcome::no_debt), "bounded_payback", step,
          "it is more than was paid out");
  require(false, "no_overshoot", step, fmt::format("it had {}", to_string(*objections.begin())));
}

// A stop and a resumption both commit in either order, so no outcome shows theirs. The last one
// entered decides, whoever entered it. Nor may an acceptance pass a stop that was there before it.
void check_order_of_switches(const Record& record, const Step& step) {
  if (step.outcome != Outcome::committed) return;
  for (const Entry& earlier : record.entries) {
    const bool is_rival =
        are_opposite_switches(earlier, *step.entry) || is_stopped_by(*step.entry, earlier);
    if (!is_rival || earlier.copy != step.entry->copy) continue;
    const bool came_first =
        (earlier.started && *earlier.started < step.entry->entered) ||
        std::ranges::count(step.entry->follows, size_t(&earlier - record.entries.data())) > 0;
    const Event* ending = record.ending(earlier.attempts.at(0));
    require(!came_first || !ending->has_committed() || ending < step.first, "order", step,
            "it came too soon");
  }
}

// Whether the loans of their line depend on which of the two comes first.
bool book_in_order(const Order& one, const Order& other) {
  const auto books = [](const Order& order) {
    return order.operation == accept || (order.operation == pay && !is_bank(order.other));
  };
  return books(one) && books(other) && one.other == other.other &&
         (one.operation == pay || other.operation == pay || is_bank(one.other));
}

// A payback that states its shares may pass a booking whose loan it does not pay. An acceptance may
// pass no payback, since that could fail and then be split over its loan.
bool commute(const Event& earlier, const Event& later) {
  const auto stands_alone = [](const Event& payback, const Event& beside) {
    return !payback.shares.empty() && std::ranges::count(payback.shares, beside.deed.payment) == 0;
  };
  return stands_alone(later, earlier) &&
         (earlier.deed.operation == accept || stands_alone(earlier, later));
}

// The model has no loans, so no outcome shows this order either.
void check_order_of_bookings(const Record& record, const Step& step) {
  if (step.outcome != Outcome::committed) return;
  for (const size_t index : step.entry->follows) {
    const Entry& earlier = record.entries[index];
    if (earlier.attempts.empty() || !book_in_order(earlier.order, step.entry->order)) continue;
    const Event* ending = record.ending(earlier.attempts.front());
    // Only those that are on their way together may pass each other, so not one that is held.
    const bool was_under_way = earlier.started && *earlier.started <= step.first->sending->at;
    require(!ending->has_committed() || ending->deed.operation != earlier.order.operation ||
                ending->position <= step.first->position ||
                (was_under_way && commute(*ending, *step.first)),
            "order", step, "it booked its loans too soon");
  }
}

// No switch undoes one that was entered later at its copy, where a stop counts from its approval.
// No resumption undoes another copy's stop that committed after its entry.
void check_switches_across_copies(const Record& record, const std::vector<Step>& steps,
                                  const Step& step) {
  if (step.outcome != Outcome::committed) return;
  constexpr Duration kTickOfAClock = std::chrono::milliseconds(1);
  const Instant came =
      std::max(step.entry->answered, step.deed.operation == stop ? step.began : Instant{});
  for (const Step& other : steps) {
    if (other.entry == nullptr || other.outcome != Outcome::committed ||
        !are_opposite_switches(*other.entry, *step.entry)) {
      continue;
    }
    const auto is_repeated_by_it = [&](const Entry& first) {
      return !first.attempts.empty() && record.ending(first.attempts[0]) == other.first;
    };
    if (std::any_of(record.entries.data(), step.entry, is_repeated_by_it)) continue;
    const bool is_anothers = other.entry->copy != step.entry->copy;
    if (is_anothers && step.deed.operation == stop) continue;
    const Instant counts_from = is_anothers ? other.ended : other.entry->entered;
    require(counts_from < came + kTickOfAClock || other.first > step.first, "order", step,
            "it undid a later switch");
  }
}

// The model has no loans, so the later paybacks and write-offs on the line may all have gone to
// this one. What a set-off left of it is at most what the line had paid out just afterwards.
bool may_be_settled(const Record& record, const Event& acceptance, Instant at) {
  const MemberId borrower = acceptance.deed.other;
  if (!acceptance.has_committed()) return false;
  Books after = acceptance.before;
  after.commit(acceptance.deed, {});
  Amount owed = std::min(acceptance.before.undecided.at(acceptance.deed.payment).amount,
                         after.lent.at(borrower).paid_out);
  for (const Event& event : std::span(&acceptance, record.events.data() + record.events.size())) {
    const Deed& deed = event.deed;
    if (!event.has_committed() || event.freezes || event.at > at || deed.other != borrower)
      continue;
    if (deed.is_received && deed.operation == accept) {
      owed -= event.before.undecided.at(deed.payment).amount;
    } else if (deed.operation == write_off ||
               (!deed.is_received && deed.operation == pay && !is_bank(borrower))) {
      owed -= deed.amount;
    }
  }
  return owed <= Amount{};
}

void check_sightings(const Record& record, const std::vector<Step>& steps) {
  for (const auto& [copy, clerk, view, at] : record.sightings) {
    const bool is_told_to_wire = view.contains("wire") && view["wire"].at("by") == "you";
    if (view.at("receipt").is_null()) {
      if (is_told_to_wire) throw Broken{"wiring", "it is not final: " + view.dump()};
      continue;
    }
    const auto event = std::ranges::find_if(record.events, [&view = view](const Event& each) {
      return each.sending && view["receipt"].at("position") == each.position &&
             view.at("ref") == each.ref && view.at("operation") == to_string(each.deed.operation);
    });
    // The payment of a pair has the outcome of its draw.
    const auto pair = std::ranges::find(steps, std::to_address(event), &Step::last);
    if (event == record.events.end() ||
        (view.at("status") != status_of(pair != steps.end() ? pair->outcome : event->outcome))) {
      throw Broken{"true_answers", "the ledger does not have " + view.dump()};
    }
    if (event->deed.operation != accept) continue;
    const Step& step = *std::ranges::find(steps, &*event, &Step::last);
    const bool must_wire = event->has_committed() &&
                           !event->before.is_returning(event->deed.payment) &&
                           step.entry->copy == copy && step.entry->clerk == clerk;
    if (view.at("wire").at("by") == "nobody" && may_be_settled(record, *event, at)) continue;
    require(is_told_to_wire == must_wire, "wiring", step,
            fmt::format("{} at copy {} is told {}", clerk, copy + 1, view.at("wire").dump()));
  }
}

void check_draws_stand(const Record& record) {
  std::set<std::pair<size_t, std::string>> committed;
  for (const auto& [copy, clerk, view, at] : record.sightings) {
    if (view.at("operation") != "draw") continue;
    const std::pair<size_t, std::string> name(copy, view.at("ref"));
    if (view.at("status") == "committed") {
      committed.insert(name);
    } else if (committed.contains(name)) {
      throw Broken{"true_answers", "a draw that had committed is now " + view.dump()};
    }
  }
}

// With the open entries that it follows, and those that they follow.
void gather_open(const Record& record, const Entry& entry, std::set<const Entry*>& open) {
  if (!record.is_open(entry) || !open.insert(&entry).second) return;
  for (const size_t earlier : entry.follows) gather_open(record, record.entries[earlier], open);
  for (const Entry& other : record.entries) {
    const bool waits = (entry.order.operation == resume && are_opposite_switches(entry, other)) ||
                       is_stopped_by(entry, other);
    if (waits && other.copy == entry.copy && other.started && other.entered < entry.started)
      gather_open(record, other, open);
  }
}

// Whether each would be covered if it were for the sum of them all.
bool is_far_from_any_limit(const Books& books, const std::set<const Entry*>& entries) {
  Amount sum;
  for (const Entry* entry : entries) sum += entry->order.amount;
  return std::ranges::all_of(entries, [&](const Entry* entry) {
    const Order& order = entry->order;
    const bool is_to_bank = order.operation == pay && is_bank(order.other);
    const Deed deed{order.operation, sum,           order.other,  false,
                    {0, is_to_bank}, order.is_pair, order.is_pair};
    return order.operation <= pay && order.operation != release && books.objections(deed).empty() &&
           (!is_to_bank || books.taken(deed) == sum);
  });
}

// Whether it adds to a balance that an open one before it takes. Others may be spending that whole
// balance, so no limit is far.
bool may_feed_an_earlier_one(const Record& record, const Entry& later) {
  const auto change_by = [](const Order& order) {
    const pool::Balances change =
        change_for_sender(order.operation, {1}) + change_for_sender(draw, {order.is_pair ? 1 : 0});
    return std::array{change.room.cents, change.drawn.cents, change.cash.cents};
  };
  const auto is_fed = [&](size_t index) {
    const Entry& earlier = record.entries[index];
    // A pair that is tried again may pay with its returned cash.
    const bool may_take_cash = earlier.order.is_pair && earlier.attempts.size() == 1;
    return record.is_open(earlier) &&
           ((may_take_cash && change_by(later.order).back() > 0) ||
            !std::ranges::equal(
                change_by(earlier.order), change_by(later.order),
                [](int64_t first, int64_t then) { return first >= 0 || then <= 0; }));
  };
  return std::ranges::any_of(later.follows, is_fed);
}

void check_wait(const Record& record, const Entry& entry) {
  const auto is_held = [](const Entry* each) { return !each->started && !each->was_rejected; };
  const auto awaits_its_draw = [&](const Entry* each) {
    return each->draw && !record.ending(*each->draw);
  };
  std::set<const Entry*> open;
  gather_open(record, entry, open);
  if (open.empty() || is_held(&entry)) return;
  if (entry.order.operation == stop) throw Broken{"no_hang", to_string(entry.order) + " waits"};
  if (std::ranges::any_of(open, awaits_its_draw)) return;
  if (std::ranges::none_of(open, is_held)) {
    throw Broken{"no_hang", to_string(entry.order) + " is open, and follows no approval"};
  }
  const auto books_first = [&](size_t index) {
    const Entry& earlier = record.entries[index];
    return record.is_open(earlier) && book_in_order(earlier.order, entry.order);
  };
  if (std::ranges::any_of(entry.follows, books_first)) return;
  // Whether a request spends an invoice's cash decides whether that invoice's retry draws.
  Books books = record.books;
  std::set<std::string> refs;
  for (const Event& event : record.events) {
    if (refs.insert(event.ref).second) books.cash -= cash_left_for(record, event.ref, UINT64_MAX);
  }
  const auto feeds = [&](const Entry* each) { return may_feed_an_earlier_one(record, *each); };
  if (is_far_from_any_limit(books, open) && std::ranges::none_of(open, feeds)) {
    throw Broken{"no_hang",
                 to_string(entry.order) + " waits for an approval that it does not need"};
  }
}

}  // namespace

void check_waits(const Record& record) {
  for (const Entry& entry : record.entries) check_wait(record, entry);
  const Books& books = record.books;
  for (const auto& [place, payment] : books.accepted_late) {
    if (payment.amount > std::min(books.free_cash(), books.lent.at(payment.other).paid_out))
      continue;
    throw Broken{"wiring", "the late acceptance of " + to_string(place) + " was not cancelled"};
  }
  for (const auto& [place, payment] : books.undecided) {
    const Name answer{accept, to_string(place)};
    const bool has_open_answer = std::ranges::any_of(record.entries, [&](const Entry& entry) {
      return record.is_open(entry) && entry.attempts[0].name == answer;
    });
    if (payment.is_received && payment.is_returning && !has_open_answer) {
      throw Broken{"no_hang", answer.second + " is not returned"};
    }
  }
  if (books.room_to_return != Amount{}) throw Broken{"no_hang", "a release is not returned"};
  for (const Line& line : books.borrowed) {
    if (line.cut > Amount{} && line.cut <= line.unused() && books.free_room() >= Amount{}) {
      throw Broken{"no_hang", "a cut is not released"};
    }
  }
}

void check_nobody_starves(const Record& record, Duration longest_wait) {
  for (const Step& step : steps_of(record)) {
    if (step.entry != nullptr)
      require(step.ended - step.began <= longest_wait, "no_hang", step, "it waited too long");
  }
}

void check_outcomes(const Record& record) {
  const std::vector<Step> steps = steps_of(record);
  for (const Step& step : steps) {
    if (step.entry == nullptr) check_unasked(step);
    if (step.entry == nullptr || step.first == nullptr) continue;
    check_once(record, step);
    check_approval(step);
    if (step.deed.is_pair && step.entry->attempts.front().name.first == draw) {
      check_pair(record, step);
    } else {
      check_payment_behind_draw(record, step);
    }
    if (step.deed.is_pair) check_cash_of_retried_pair(record, step);
    check_bounds(record, step);
    check_order_of_switches(record, step);
    check_order_of_bookings(record, step);
    check_switches_across_copies(record, steps, step);
  }
  check_sightings(record, steps);
  check_draws_stand(record);
  check_one_by_one(record, steps);
}

}  // namespace pledger::reference
