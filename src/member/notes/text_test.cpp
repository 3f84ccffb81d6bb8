#include <gtest/gtest.h>
#include <rapidcheck.h>
#include <sodium.h>
#include <unicode/unistr.h>

#include "notes/amount.h"
#include "notes/keys.h"
#include "notes/ref.h"

namespace pledger::notes {
namespace {

TEST(Amounts, AreReadExactly) {
  EXPECT_EQ(parse_amount("1250"), Amount{125'000});
  EXPECT_EQ(parse_amount("0.1"), Amount{10});
  EXPECT_EQ(parse_amount("007.07"), Amount{707});
  EXPECT_EQ(parse_amount("90071992547409.93"), Amount{9'007'199'254'740'993});  // No double is.
  EXPECT_EQ(parse_amount("9999999999999999.99"), kMaxAmount);
  for (const char* text : {"", ".", "1.", ".5", "1.234", "-1", "+1", " 1", "1,000", "1e3", "1.2.3",
                           "10000000000000000", "184467440737095516.17"}) {
    EXPECT_EQ(parse_amount(text).error().code, "bad_amount") << text;
  }
}

TEST(Amounts, ArePrintedWithTwoDecimals) {
  EXPECT_EQ(to_string(Amount{-5}), "-0.05");
  EXPECT_EQ(to_string(Amount{120}), "1.20");
  EXPECT_TRUE(rc::check([] {
    const Amount amount{*rc::gen::inRange<int64_t>(0, kMaxAmount.cents)};
    RC_ASSERT(parse_amount(to_string(amount)) == amount);
  }));
}

TEST(Refs, IgnoreCaseWidthAndSurroundingSpaces) {
  EXPECT_EQ(normalise_ref("  ks-2027-002 "), "KS-2027-002");
  EXPECT_EQ(normalise_ref("\u3000ＫＳ－２０２７－００２\u00a0"), "KS-2027-002");
  EXPECT_EQ(normalise_ref("\t007\r\n"), "007");
  EXPECT_EQ(normalise_ref("straße mu\u0308ller"), "STRASSE MÜLLER");
  EXPECT_EQ(normalise_ref("\ufeffｶﾞ\u200b1"), "ガ1");
  EXPECT_EQ(normalise_ref("<script>=1+1"), "<SCRIPT>=1+1");
}

TEST(Refs, AreRefusedIfEmptyLongOrNotText) {
  EXPECT_TRUE(normalise_ref(std::string(64, 'x')));
  for (const std::string& text :
       {std::string(), std::string(" \u3000"), std::string(65, 'x'), std::string("a\nb"),
        std::string("a\0b", 3), std::string("a\0", 2), std::string("\xff"),
        std::string("\xed\xa0\x80")}) {
    EXPECT_FALSE(normalise_ref(text)) << testing::PrintToString(text);
  }
}

// The relation accepts only a ref that normalises to itself.
TEST(Refs, HaveANormalFormThatIsItsOwn) {
  for (UChar32 letter = 0x20; letter < 0x20000; ++letter) {
    for (const char16_t* accent : {u"", u"\u0307\u0345"}) {
      std::string text;
      icu::UnicodeString(letter).append(accent).toUTF8String(text);
      if (const auto ref = normalise_ref(text)) {
        ASSERT_EQ(normalise_ref(*ref), *ref) << letter;
      }
    }
  }
}

// The digest is of what release 0.1 gave under ICU 72. If another ICU fails this test, do not ship
// with it: a request that is sent again would count twice.
TEST(Refs, HaveTheNormalFormOfTheFirstRelease) {
  std::string forms;
  for (UChar32 letter = 0; letter < 0xE1100; letter = letter == 0x1FFFF ? 0xE0000 : letter + 1) {
    if (U_IS_SURROGATE(letter)) continue;
    std::string text;
    icu::UnicodeString(u"a").append(letter).append(u"\u0307\u0345").toUTF8String(text);
    forms += normalise_ref(text).value_or("REFUSED") + "\n";
  }
  std::array<uint8_t, crypto_hash_sha256_BYTES> digest{};
  crypto_hash_sha256(digest.data(), as_bytes(forms).data(), forms.size());
  EXPECT_EQ(to_hex(digest), "390bd320ec689807bf9fa629118625547d5602d348b6982cb42c2081ee976692");
}

TEST(Refs, HaveAPlainFormWithoutGuardsAndOddDashes) {
  for (const char* text :
       {"a-7", "'A-7", "=\"a-7\"", "'=\" A\u20117\"", "’A\u20137", "A\u22127", "Ａー７"}) {
    EXPECT_EQ(plain_ref(normalise_ref(text).value()), "A-7") << text;
  }
  for (const char* ref : {"'", "=\"\"", "=\" \"", "O'NEIL", "=1+1", "コーヒー"})
    EXPECT_EQ(plain_ref(ref), ref);
}

TEST(KeyText, RoundTripsAndCatchesSlips) {
  const Seed seed = random_seed();
  const std::string text = export_seed(seed);
  EXPECT_EQ(import_seed(" " + text + "\n").value().reveal(), seed.reveal());
  for (size_t at = 0; at < text.size(); ++at) {
    std::string slip = text;
    slip[at] = slip[at] == '0' ? '1' : '0';
    EXPECT_FALSE(import_seed(slip));
    EXPECT_FALSE(import_seed(text.substr(0, at)));
  }

  const ViewingKey key = viewing_key(spending_key(seed));
  EXPECT_EQ(public_keys(import_viewing_key(export_viewing_key(key)).value()), public_keys(key));
  EXPECT_FALSE(import_seed(export_viewing_key(key)));

  const std::string sheet = "Code:\nP" + text.substr(1, 39) + "\r\n" + text.substr(40) + "\nand " +
                            export_viewing_key(key);
  EXPECT_EQ(find_seed(sheet).value().reveal(), seed.reveal());
  EXPECT_EQ(address_of(find_viewing_key(sheet).value()), address_of(key));
  EXPECT_FALSE(find_seed(text + "0"));
  EXPECT_FALSE(find_seed(sheet + export_seed(random_seed())));
}

}  // namespace
}  // namespace pledger::notes
