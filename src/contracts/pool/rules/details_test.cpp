#include <gmock/gmock.h>

#include "consortium/testing/test_ledger.h"
#include "contracts/pool/rules/body.h"
#include "contracts/pool/rules/details_json.h"
#include "contracts/pool/rules/memo.h"
#include "contracts/pool/rules/relation.h"

namespace pledger::pool::details_test {
namespace {

using namespace consortium;
using enum Operation;
using ::testing::HasSubstr;

Result<Details> read(const char* text) {
  document::Reader in(document::Json::parse(text));
  Details details = details_in(in);
  return in.check().map([&] { return details; });
}

TEST(Dates, EveryDayIsReadAsItIsWritten) {
  for (Date day; day < kLastDate; day = day + 1) ASSERT_EQ(parse_date(to_string(day)).value(), day);
  EXPECT_EQ(to_string(kLastDate), "2148-12-31");
  EXPECT_EQ(to_string(date_at(1'807'142'400'000, {})), "2027-04-08");
  for (const char* text : {"", "2027-02-29", "2100-02-29", "2027-13-01", "2027-4-8", "08.04.2027",
                           "1969-12-31", "2149-01-01", "2027-04-08T00:00:00Z", " 2027-04-08"}) {
    EXPECT_FALSE(parse_date(text)) << text;
  }
}

TEST(Details, WhatIsShownCanBeStatedAgain) {
  for (const char* text :
       {R"({"basis":"act/365f","expiry":"2028-01-31","fee":"0.0001","late_margin":"100",)"
        R"("rate":"6.5","tenor":0,"utc_offset":"-03:30"})",
        R"({"fees":"0.01","interest":"162.50","loan":"P1042-3","value_date":"2027-01-31"})"}) {
    EXPECT_EQ(details_json(unpack_details(pack(read(text).value())).value()).dump(), text);
  }
  for (const char* text :
       {R"({"rate":"6,5"})", R"({"rate":"100.0001"})", R"({"rate":"-1"})", R"({"rate":6.5})",
        R"({"rate":"6.12345"})", R"({"rate":""})", R"({"rate":"429497"})", R"({"fee":"1"})",
        R"({"rate":"1","basis":"30/360"})", R"({"rate":"1","utc_offset":"+14:01"})",
        R"({"rate":"1","utc_offset":"+01:60"})", R"({"loan":"INV-7"})"}) {
    EXPECT_FALSE(read(text)) << text;
  }
}

TEST(Details, WhatCouldNotBePackedIsRefusedWhereItIsRead) {
  for (const char* text :
       {R"({"loan":"P562949953421311-63"})", R"({"fees":"99999999999999.99"})"}) {
    EXPECT_TRUE(unpack_details(pack(read(text).value()))) << text;
  }
  for (const char* text :
       {R"({"loan":"P562949953421312-0"})", R"({"loan":"P9-255"})",
        R"({"payback":"P2027010900004711-0"})", R"({"fees":"100000000000000.00"})",
        R"({"interest":"100000000000000.00"})"}) {
    EXPECT_FALSE(read(text)) << text;
  }
}

TEST(Details, BothSidesReadEachKindOfRequestFromTheLedger) {
  const Place place{uint64_t{1} << 48U, 63};
  const std::vector<LedgerRequest> by_bank{
      {terms, "T", {}, kMill, 0, pack({.terms = LineTerms{.rate = {65'000}, .tenor_days = 90}})},
      {accept, "P9-0", {}, kMill, 0, pack({.value_date = kLastDate})},
      {extend, "E", {}, kMill, 0, pack({.due = Date{9}, .loan = place})},
      {pay, "ONLY INTEREST", {}, kMill, 0, pack({.interest = {5}})},
      {reverse, "ONLY INTEREST", {}, kMill, 0, pack({.payback = place})},
      {cancel, "P9-0", {7}, kMill},
      {cancel, "P9-1", {7}, kBirch}};
  const std::vector<LedgerRequest> by_mill{
      {pay, "INV", {14}, kAlder, 0, pack({.due = Date{20'000}})}, {refund, "P7-0", {3}, kAlder}};
  TestLedger ledger;
  for (const auto& [sender, requests] : {std::pair(kMill, by_mill), std::pair(kAlder, by_bank)}) {
    for (const LedgerRequest& request : requests) {
      ledger.commit(sender, request);
      EXPECT_EQ(ledger.restore(sender).history.back().decisions.at(0).request, request);
      const Sighting seen = ledger.scan(*request.to).back();
      EXPECT_EQ(read_incoming(*ledger.state(), viewing_key(ledger.key(*request.to)), *request.to,
                              sender, *seen.row, seen.detail),
                std::vector{request});
      EXPECT_EQ(decode<LedgerRequest>(encode(request)).value(), request);
    }
  }
  EXPECT_EQ(ledger.restore(kBirch).balances.cash, Amount{7});
  EXPECT_EQ(ledger.restore(kAlder).balances.cash, Amount{3});
}

TEST(Details, TheLongestPaybackFitsATransaction) {
  const Details most{.value_date = kLastDate,
                     .loan = Place{uint64_t{1} << 48U, 63},
                     .interest = kMaxCharge,
                     .fees = kMaxCharge,
                     .passing = Passing::credits_too};
  const LedgerRequest payback{
      pay, std::string(notes::kMaxRefBytes, '~'), notes::kMaxAmount, kMill, UINT16_MAX, pack(most)};
  EXPECT_EQ(pack_body(most).size(), kMaxBodyBytes);
  for (const ledger::Format format : {ledger::Format::v3, ledger::Format::v4}) {
    const TestLedger ledger(format);
    EXPECT_TRUE(Batch(ledger.state()->registry(), format).add(Decision{payback}));
    EXPECT_TRUE(build(ledger.state(), ledger.key(kAlder), {ledger.anchor(), {}, {{payback}}}));
  }
}

TEST(Details, TheRelationOfFormat3HoldsEachRequestToItsOwnFields) {
  const TestLedger ledger(ledger::Format::v3);
  const LedgerRequest honest{pay, "INV", {14}, kAlder, 0, pack({.due = Date{9}})};
  const Unproved built =
      build(ledger.state(), ledger.key(kMill), ledger.plan(kMill, {{honest}})).value();
  const auto broken_rule = [&](Operation operation, Amount amount, Bytes details) -> std::string {
    auto witness = dynamic_cast<const RequestWitness&>(*built.witness);
    witness.plan.decisions[0].request = {operation, "P1-0", amount, kAlder, 0, std::move(details)};
    return witness.satisfies(ledger.id(), built.statement).error().message;
  };
  EXPECT_THAT(broken_rule(pay, {14}, pack({.terms = LineTerms{}})), HasSubstr("takes only"));
  EXPECT_THAT(broken_rule(pay, {}, pack({.interest = {1}})), HasSubstr("takes only"));
  EXPECT_THAT(broken_rule(terms, {}, pack({.terms = LineTerms{}})), HasSubstr("only a bank"));
  EXPECT_THAT(broken_rule(cancel, {14}, {}), HasSubstr("only a bank"));
  EXPECT_THAT(broken_rule(release, {14}, honest.details), HasSubstr("no details"));
  for (const Bytes& odd :
       {Bytes{0}, Bytes{1, 9}, Bytes{1, 9, 0, 0}, Bytes{1, 255, 255}, Bytes{129, 9, 0}}) {
    EXPECT_THAT(broken_rule(pay, {14}, odd), HasSubstr("out of range"));
  }

  ledger::Statement in_format2 = built.statement;
  in_format2.format = ledger::Format::v2;
  EXPECT_EQ(built.witness->satisfies(ledger.id(), in_format2).error().code, "old_format");
}

}  // namespace
}  // namespace pledger::pool::details_test
