// Sealed-bid auctions of invoices.
#include "consortium/api/public_view.h"
#include "contracts/auction/wallet/auctioneer.h"
#include "contracts/list.h"

namespace pledger::service {
namespace {

using auction::Listing;
using consortium::Json;
using consortium::PublicView;

struct AuctionState : Plugin, wallet::Listener {
  Result<> open(Context& context) override {
    const notes::SpendingKey key = notes::spending_key(context.setup.seed);
    book.emplace(notes::viewing_key(key));
    auctioneer.emplace(key, context.wallet, context.proving, *book);
    return book->attach(context.wallet.follower(), context.wallet.store());
  }
  bool made(const ledger::ScanRow& row) const override { return book->made(row); }
  void on_seal(const wallet::SealView& seal, std::span<const wallet::Finding> findings) override {
    book->on_seal(seal, findings);
  }

  std::optional<wallet::AuctionBook> book;
  std::optional<wallet::Auctioneer> auctioneer;
};

// The public listing, with the bids and the award that this member can read.
Json listing_json(const Context& context, const Listing& listing) {
  const std::vector<notes::Member>& members =
      context.wallet.follower().head()->registry().members();
  const auction::LotId id = id_of(listing.lot);
  Json answer{{"id", to_hex(id)},
              {"seller", members.at(listing.lot.seller).name},
              {"invoice", listing.lot.invoice},
              {"face_value", to_string(listing.lot.face_value)},
              {"max_bids", listing.lot.max_bids},
              {"bid_count", listing.closed ? Json() : Json(listing.bids)},
              {"closed", listing.closed},
              {"bids", Json::array()},
              {"award", nullptr}};
  for (const auto& [event, position] : (*context.plugins.get<AuctionState>().book).entries(id)) {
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
         (listing.lot.seller == self->id ||
          (*context.plugins.get<AuctionState>().book).bid_of(id_of(listing.lot), self->id));
}

Result<auction::LotId> lot_of(const Call& call) {
  return id_in_path<auction::LotId>(call, "auction");
}

// Gives `move` what answers the call.
template <class Move>
Result<> play(Context& context, const Call::Ptr& call, Move move) {
  return context.ledger_slots.take().map([&](const Slots::Slot& slot) {
    move([&context, call, slot](const Result<Listing>& listing) {
      listing ? call->reply(listing_json(context, *listing)) : call->refuse(listing.error());
    });
  });
}

Result<> show_all(Context& context, const Call::Ptr& call) {
  return with_fresh_view(context, call, [&context, call](const PublicView& view) -> Result<> {
    Json auctions = Json::array();
    for (const Listing& listing : auction::all_listings(view.fields)) {
      if (!listing.closed || took_part(context, listing))
        auctions.push_back(listing_json(context, listing));
    }
    call->reply({{"auctions", auctions}});
    return {};
  });
}

Result<> show_one(Context& context, const Call::Ptr& call) {
  return with_fresh_view(context, call, [&context, call](const PublicView& view) {
    return lot_of(*call)
        .and_then(
            [&](const auction::LotId& lot) { return auction::find_listing(view.fields, lot); })
        .map([&](const Listing& listing) { call->reply(listing_json(context, listing)); });
  });
}

Result<> list(Context& context, const Call::Ptr& call) {
  const Json body = json_in(*call);
  const auto lot = document::read_object(body, [](Input& in) {
    return auction::Lot{
        .invoice = in.text("invoice"),
        .face_value = in.parsed("face_value", notes::parse_amount),
        .max_bids = static_cast<uint32_t>(in.integer("max_bids", auction::kMaxBids))};
  });
  PLEDGER_TRY(lot);
  return play(context, call, [&](auto done) {
    context.plugins.get<AuctionState>().auctioneer->list(lot->invoice, lot->face_value,
                                                         lot->max_bids, done);
  });
}

Result<> bid(Context& context, const Call::Ptr& call) {
  Input input = body_of(*call);
  const Result<auction::Rate> rate = notes::parse_amount(input.text("rate"));
  const Result<auction::LotId> lot = lot_of(*call);
  PLEDGER_TRY(input.check());
  if (!rate)
    return fail("bad_amount", "write a rate in percent with at most two decimals, such as 4.25");
  PLEDGER_TRY(lot);
  return play(context, call, [&](auto done) {
    context.plugins.get<AuctionState>().auctioneer->bid(*lot, *rate, done);
  });
}

Result<> close(Context& context, const Call::Ptr& call) {
  Input input = body_of(*call);
  // It cannot be undone, so closing with no winner takes an explicit null.
  if (!input.has("winner"))
    return fail("bad_request", "`winner` is a bank's name, or null for none");
  const std::optional<std::string> name = input.optional_text("winner");
  const Result<auction::LotId> lot = lot_of(*call);
  PLEDGER_TRY(input.check());
  PLEDGER_TRY(lot);
  return with_fresh_view(context, call, [=, &context](const PublicView& view) -> Result<> {
    const notes::Member* bank = name ? view.pool->registry().find(*name) : nullptr;
    if (name && bank == nullptr) return fail("bad_counterparty", "no member has the winner's name");
    const auto winner = bank ? std::optional(bank->id) : std::nullopt;
    return play(context, call, [&](auto done) {
      context.plugins.get<AuctionState>().auctioneer->close(*lot, winner, done);
    });
  });
}

class AuctionPlugin final : public AuctionState {
 public:
  void add_to(wallet::Ports& ports) override { ports.listeners.push_back(this); }
  Routes routes() const override {
    return {{"GET", "/v1/auctions", Role::view, show_all},
            {"POST", "/v1/auctions", Role::enter, list},
            {"GET", "/v1/auctions/{id}", Role::view, show_one},
            {"POST", "/v1/auctions/{id}/bids", Role::enter, bid},
            {"POST", "/v1/auctions/{id}/close", Role::enter, close}};
  }
};

}  // namespace
}  // namespace pledger::service

std::unique_ptr<pledger::service::Plugin> pledger::auction::make_plugin() {
  return std::make_unique<service::AuctionPlugin>();
}
