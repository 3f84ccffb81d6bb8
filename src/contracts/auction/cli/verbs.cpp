// `pledger auction`: selling an invoice to the bank with the best sealed bid.
#include <fmt/format.h>

#include "contracts/list.h"
#include "net/http.h"
#include "service/cli/request_verbs.h"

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
  bool is_different = false;

  std::string path(const char* rest = "") const {
    return "/v1/auctions/" + net::percent_encode(id) + rest;
  }
};

void print_auction(const json& auction) {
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

// A move that has committed is answered with its auction, and any other with its request.
Result<> play(const Caller& caller, const Options& options, const std::string& path, json body) {
  body["try_again"] = options.try_again;
  const Result<json> answer = post_and_wait(caller, path, body);
  if (answer && answer->contains("status")) return report(caller, answer);
  return caller.print(answer, print_auction);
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
  add_different(sell, options->is_different);
  on_call(sell, [options](const Caller& caller) {
    json lot{{"invoice", options->invoice},
             {"face_value", options->amount},
             {"max_bids", options->max_bids}};
    if (options->is_different) lot["different"] = true;
    return play(caller, *options, "/v1/auctions", lot);
  });

  const auto add = [&](const char* name, const char* help, auto call) -> CLI::App& {
    CLI::App& verb = *auction.add_subcommand(name, help);
    verb.add_option("id", options->id, "The auction's id")->required();
    on_call(verb, [=](const Caller& caller) { return call(caller, *options); });
    return verb;
  };
  add("show", "Show one auction, with the bids that you can read",
      [](const Caller& caller, const Options& given) {
        return caller.print(caller.api.get(given.path()), print_auction);
      });
  add("bid", "As a bank, bid a rate that only the seller reads",
      [](const Caller& caller, const Options& given) {
        return play(caller, given, given.path("/bids"), {{"rate", given.amount}});
      })
      .add_option("rate", options->amount, "In percent, such as 4.25")
      ->required();
  add("award", "As the seller, award the invoice and close the auction",
      [](const Caller& caller, const Options& given) {
        return play(caller, given, given.path("/close"), {{"winner", given.winner}});
      })
      .add_option("bank", options->winner, "The winner")
      ->required();
  add("withdraw", "As the seller, close the auction with no winner",
      [](const Caller& caller, const Options& given) {
        return play(caller, given, given.path("/close"), {{"winner", nullptr}});
      });
  for (const char* move : {"sell", "bid", "award", "withdraw"}) {
    add_try_again(*auction.get_subcommand(move), options->try_again);
  }
}

}  // namespace
}  // namespace pledger::cli

void pledger::auction::add_verbs(CLI::App& app) { cli::add_auction_verb(app); }
