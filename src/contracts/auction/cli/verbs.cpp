// `pledger auction`: selling an invoice to the bank with the best sealed bid.
#include <fmt/format.h>

#include "contracts/list.h"
#include "net/http.h"
#include "service/cli/wallet_calls.h"

namespace pledger::cli {
namespace {

using nlohmann::json;

struct Options {
  std::string id;
  std::string invoice;
  std::string amount;
  uint32_t max_bids = 0;
  std::string winner;
  bool try_again = false;

  std::string path(const char* rest = "") const {
    return "/v1/auctions/" + net::percent_encode(id) + rest;
  }
  Result<json> move(const service::ApiClient& api, const std::string& target, json body) const {
    if (try_again) body["try_again"] = true;
    return api.call("POST", target, body);
  }
};

void print_auction(const json& auction) {
  if (auction.contains("status")) {
    return fmt::print("The move is saved, and is {}.\n",
                      auction["status"] == "pending" ? "pending" : "awaiting approval");
  }
  const std::string state = auction["closed"] == true ? "closed"
                                                      : fmt::format("open, with {} of {} bids",
                                                                    text_of(auction, "bid_count"),
                                                                    text_of(auction, "max_bids"));
  fmt::print("{}\n  {} sells {} of {}: {}\n", text_of(auction, "id"), text_of(auction, "seller"),
             text_of(auction, "invoice"), text_of(auction, "face_value"), state);
  for (const json& bid : auction["bids"])
    fmt::print("  {} bid {}%\n", text_of(bid, "bank"), text_of(bid, "rate"));
  if (const json& award = auction["award"]; !award.is_null()) {
    fmt::print("  awarded to {} at {}%\n", text_of(award, "bank"), text_of(award, "rate"));
  }
}

void print_auctions(const json& answer) {
  if (answer["auctions"].empty()) fmt::print("No auction is open.\n");
  for (const json& auction : answer["auctions"]) print_auction(auction);
}

void add_auction_verb(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  CLI::App& auction =
      *app.add_subcommand("auction", "Sell an invoice by sealed bids")->require_subcommand(1);
  on_call(*auction.add_subcommand("list", "List the open auctions, and your own"),
          [](const Caller& caller) {
            return caller.print(caller.api.get("/v1/auctions"), print_auctions);
          });

  CLI::App& sell =
      *auction.add_subcommand("sell", "Offer an invoice. What you give here is public");
  sell.add_option("invoice", options->invoice, "Its reference")->required();
  sell.add_option("face-value", options->amount, "Its amount")->required();
  sell.add_option("--max-bids", options->max_bids, "The most bids to take")->required();
  on_call(sell, [options](const Caller& caller) {
    const json lot{{"invoice", options->invoice},
                   {"face_value", options->amount},
                   {"max_bids", options->max_bids}};
    return caller.print(options->move(caller.api, "/v1/auctions", lot), print_auction);
  });

  const auto add = [&](const char* name, const char* help, auto call) -> CLI::App& {
    CLI::App& verb = *auction.add_subcommand(name, help);
    verb.add_option("id", options->id, "The auction's id")->required();
    on_call(verb, [=](const Caller& caller) {
      return caller.print(call(caller.api, *options), print_auction);
    });
    return verb;
  };
  using Api = const service::ApiClient&;
  add("show", "Show one auction, with the bids that you can read",
      [](Api api, const Options& given) { return api.get(given.path()); });
  add("bid", "As a bank, bid a rate that only the seller reads",
      [](Api api, const Options& given) {
        return given.move(api, given.path("/bids"), {{"rate", given.amount}});
      })
      .add_option("rate", options->amount, "In percent, such as 4.25")
      ->required();
  add("award", "As the seller, award the invoice and close the auction",
      [](Api api, const Options& given) {
        return given.move(api, given.path("/close"), {{"winner", given.winner}});
      })
      .add_option("bank", options->winner, "The winner")
      ->required();
  add("withdraw", "As the seller, close the auction with no winner",
      [](Api api, const Options& given) {
        return given.move(api, given.path("/close"), {{"winner", nullptr}});
      });
  for (const char* move : {"sell", "bid", "award", "withdraw"}) {
    auction.get_subcommand(move)->add_flag("--try-again", options->try_again,
                                           "Ask afresh after a refusal or a rejection");
  }
}

}  // namespace
}  // namespace pledger::cli

void pledger::auction::add_verbs(CLI::App& app) { cli::add_auction_verb(app); }
