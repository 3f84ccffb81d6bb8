// Sealed-bid auctions of invoices.
#include "contracts/auction/wallet/auctioneer.h"
#include "contracts/list.h"
#include "notes/ref.h"
#include "service/api/lookalikes.h"
#include "service/api/member_names.h"
#include "service/api/orders.h"

namespace pledger::service {
namespace {

using auction::Listing;
using auction::Lot;
using Json = nlohmann::json;
using wallet::SealView;

// Without `wait`, a move's call waits for its outcome for far longer than any client does.
constexpr std::chrono::minutes kPatience{10};

const auction::Book& book_of(const Context& context) {
  return context.wallet.contract<auction::Auctioneer>().book();
}

// The public listing, with the bids and the award that this member can read.
Json listing_json(const Context& context, const Listing& listing) {
  const notes::Members& members = context.wallet.follower().head()->registry().members();
  const notes::Member* seller = members.find(listing.lot.seller);
  const auction::LotId id = id_of(listing.lot);
  Json answer{
      {"id", to_hex(id)},
      {"seller", seller != nullptr ? seller->name : "member " + std::to_string(listing.lot.seller)},
      {"invoice", listing.lot.invoice},
      {"face_value", to_string(listing.lot.face_value)},
      {"max_bids", listing.lot.max_bids},
      {"bid_count", listing.closed ? Json() : Json(listing.bids)},
      {"closed", listing.closed},
      {"bids", Json::array()},
      {"award", nullptr}};
  for (const auto& [event, position] : book_of(context).entries(id)) {
    const Json offer{{"bank", members.at(event.offer.bidder).name},
                     {"rate", to_string(event.offer.rate)},
                     {"position", position}};
    if (event.is_award) {
      answer["award"] = offer;
    } else {
      answer["bids"].push_back(offer);
    }
  }
  return answer;
}

bool took_part(const Context& context, const Listing& listing) {
  const notes::Member* self = context.wallet.follower().self();
  return self != nullptr &&
         (listing.lot.seller == self->id || book_of(context).bid_of(id_of(listing.lot), self->id));
}

Result<Listing> named_listing(const Call& call, const SealView& head) {
  return id_in_path<auction::LotId>(call, "auction").and_then([&](const auction::LotId& lot) {
    return auction::find_listing(head.fields, lot);
  });
}

// For a move that the newest seal holds.
void reply_with_listing(const Context& context, Call& call, const wallet::Request& move) {
  const wallet::Follower& follower = context.wallet.follower();
  const ledger::Fields& fields = follower.head()->fields;
  const Lot lot = move.operation == auction::kList
                      ? auction::listed_as(fields, follower.self()->id, move.ref).value()
                      : auction::lot_of(fields, follower.self()->id, move).value();
  call.reply(listing_json(context, auction::find_listing(fields, id_of(lot)).value()));
}

void answer_move(Context& context, const Call::Ptr& call, Instant until,
                 const wallet::Answer& answer) {
  const wallet::RequestState& state = answer.state;
  if (answer.is_conflict() || !state.outcome) return reply_with_answer(context, *call, answer);
  if (answer.is_committed() || state.outcome == auction::kMadeBefore) {
    if (context.wallet.follower().progress().reached <= state.position &&
        does_mail_outlast(context, std::max(until - context.loop.now(), Duration{}))) {
      return call->send_error({"catching_up",
                               "the move is made, and shows once the rows before it are fetched; "
                               "send the call again"});
    }
    // The position is one validator's word, and may never be reached.
    constexpr std::chrono::seconds kPatienceForSeal{10};
    context.loop.after(
        std::max(until - context.loop.now(), Duration{}) + kPatienceForSeal,
        [waiting = std::weak_ptr(call)] {
          if (const Call::Ptr late = waiting.lock(); late && !late->is_answered())
            late->send_error(
                {"catching_up", "the move is not in the feed yet; send the call again"});
        });
    return context.wallet.follower().when_reached(
        state.position + 1, context.lifetime.guard([&context, call, move = state.request] {
          reply_with_listing(context, *call, move);
        }));
  }
  Json view = context.views().state(state);
  const Json reason = view["reason"];
  const bool was_declined = status_of(state) == Status::rejected;
  call->send_error(
      {was_declined ? "rejected" : reason["code"].get<std::string>(), reason["message"]},
      {{"request", std::move(view)}});
}

// Enters the request that `make_move(head)` gives, and answers the call. `body` is read by then.
template <class MakeMove>
Result<> play(Context& context, const Call::Ptr& call, Input& body, MakeMove make_move) {
  const Retry retry = read_retry(body);
  PLEDGER_TRY(body.check());
  Input query = query_of(*call);
  const Duration patience = query.has("wait") ? read_wait(query) : kPatience;
  PLEDGER_TRY(query.check());
  const Instant until = context.loop.now() + patience;
  const auto enter = [=, &context](const SealView& head) -> Result<> {
    const Result<wallet::Request> move = make_move(head);
    PLEDGER_TRY(move);
    const auto earlier = find_answer(context, name_of(*move));
    PLEDGER_TRY(earlier);
    const bool try_again = retry.is_asked && retry.starts_afresh(context, *earlier);
    Result<> entered = enter_and_wait(context, *call, *move, try_again, patience,
                                      std::bind_front(answer_move, std::ref(context), call, until));
    if (entered || entered.error().code != "no_change") return entered;
    reply_with_listing(context, *call, *move);
    return {};
  };
  // A request waits for the mail by itself. Only an error must not rest on old books.
  const wallet::Follower& follower = context.wallet.follower();
  if (context.wallet.ready() && follower.progress().waiting_rows > 0) {
    if (enter(*follower.head())) return {};
    if (does_mail_outlast(context, patience)) PLEDGER_TRY(check_fresh(context, *call));
  }
  return with_fresh_seal(context, call, enter);
}

// An award goes to the bank's present key, so a wallet with an earlier one would say that it lost.
Result<> check_reads_awards(const Context& context) {
  const wallet::Follower& follower = context.wallet.follower();
  const notes::Member* self = follower.self();
  if (self == nullptr || self->key_number() == 0) return {};
  const notes::ViewingKey key = notes::viewing_key(notes::spending_key(context.setup.seed));
  return self->keys.address == notes::address_of(key) ? Result<>{} : follower.check_key();
}

Result<> show_all(Context& context, const Call::Ptr& call) {
  return with_fresh_seal(context, call, [&context, call](const SealView& head) -> Result<> {
    PLEDGER_TRY(check_reads_awards(context));
    Json auctions = Json::array();
    for (const Listing& listing : auction::all_listings(head.fields)) {
      if (!listing.closed || took_part(context, listing))
        auctions.push_back(listing_json(context, listing));
    }
    call->reply({{"auctions", auctions}});
    return {};
  });
}

Result<> show_one(Context& context, const Call::Ptr& call) {
  return with_fresh_seal(context, call, [&context, call](const SealView& head) -> Result<> {
    PLEDGER_TRY(check_reads_awards(context));
    return named_listing(*call, head).map([&](const Listing& listing) {
      call->reply(listing_json(context, listing));
    });
  });
}

uint32_t read_max_bids(Input& input) {
  return static_cast<uint32_t>(input.integer("max_bids", auction::kMaxBids));
}

Result<auction::Rate> read_rate(Input& input) {
  return notes::parse_amount(input.text("rate")).map_error([](const Error&) {
    return Error{"bad_amount", "write a rate in percent with at most two decimals, such as 4.25"};
  });
}

Result<> list(Context& context, const Call::Ptr& call) {
  Input body = body_of(*call);
  const auto invoice = notes::normalise_ref(body.text("invoice"));
  const auto face_value = notes::parse_amount(body.text("face_value"));
  const uint32_t max_bids = read_max_bids(body);
  const bool is_different = body.flag("different");
  return play(context, call, body, [=, &context](const SealView&) -> Result<wallet::Request> {
    PLEDGER_TRY(invoice);
    PLEDGER_TRY(face_value);
    wallet::Request listing = auction::list_request({0, *invoice, *face_value, max_bids});
    // A listing of any amount is a lookalike, so a try again has had its question.
    PLEDGER_TRY(check_unlike_unless(is_different, context, listing, /*retry=*/{}));
    return listing;
  });
}

Result<> bid(Context& context, const Call::Ptr& call) {
  Input body = body_of(*call);
  const Result<auction::Rate> rate = read_rate(body);
  return play(context, call, body, [=](const SealView& head) -> Result<wallet::Request> {
    PLEDGER_TRY(rate);
    return named_listing(*call, head).map([&](const Listing& listing) {
      return auction::bid_request(listing.lot, *rate);
    });
  });
}

Result<> close(Context& context, const Call::Ptr& call) {
  Input body = body_of(*call);
  // It cannot be undone, so closing with no winner takes an explicit null.
  if (!body.has("winner"))
    return fail("bad_request", "`winner` is a bank's name, or null for none");
  const std::optional<std::string> name = body.optional_text("winner");
  return play(context, call, body, [=](const SealView& head) -> Result<wallet::Request> {
    const Result<Listing> listing = named_listing(*call, head);
    PLEDGER_TRY(listing);
    if (!name) return auction::close_request(listing->lot, std::nullopt);
    return MemberNames(head.registry()).find(*name).map([&](notes::MemberId winner) {
      return auction::close_request(listing->lot, winner);
    });
  });
}

class AuctionPlugin final : public Plugin {
 public:
  std::unique_ptr<wallet::Contract> make_contract() override {
    return std::make_unique<auction::Auctioneer>();
  }

  Routes routes() const override {
    return {{"GET", "/v1/auctions", Role::view, show_all},
            repeatable(with_query({"POST", "/v1/auctions", Role::enter, list})),
            {"GET", "/v1/auctions/{id}", Role::view, show_one},
            repeatable(with_query({"POST", "/v1/auctions/{id}/bids", Role::enter, bid})),
            repeatable(with_query({"POST", "/v1/auctions/{id}/close", Role::enter, close}))};
  }

  Result<> complete(const Context&, Input& details, const Retry&,
                    wallet::Request& request) const override {
    if (request.operation == auction::kList) request.details = encode(read_max_bids(details));
    if (request.operation != auction::kBid) return {};
    return read_rate(details).map([&](auction::Rate rate) { request.details = encode(rate); });
  }

  Json show_details(wallet::Operation operation, ByteView details) const override {
    if (operation == auction::kList) return {{"max_bids", decode<uint32_t>(details).value_or(0)}};
    return {{"rate", to_string(decode<auction::Rate>(details).value_or(auction::Rate{}))}};
  }
};

}  // namespace
}  // namespace pledger::service

std::unique_ptr<pledger::service::Plugin> pledger::auction::make_plugin() {
  return std::make_unique<service::AuctionPlugin>();
}
