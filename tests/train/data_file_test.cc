#include <algorithm>
#include <map>

#include "apps/train/file_log.h"
#include "apps/train/files/line_reader.h"
#include "core/base/hash.h"
#include "train/data_file_fixture.h"

namespace paceline {
namespace {

TEST_F(DataFileTest, ReadsLibsvmAndLibffm) {
  const auto libsvm = Parse("+1 3:1 11:0.5 \n-1 qid:4 11:-0.25 # a comment\n-1\n");
  ASSERT_EQ(libsvm.size(), 3);
  EXPECT_TRUE(libsvm[0].first);
  EXPECT_FALSE(libsvm[1].first);
  EXPECT_EQ(libsvm[0].second.at(1).value, 0.5);
  EXPECT_EQ(libsvm[1].second, (std::vector<Feature>{{libsvm[0].second[1].key, -0.25}}));
  const auto libffm = Parse("1 0:7:0.5 1:7:1e6\n").at(0).second;
  EXPECT_NE(libffm.at(0).key, libffm.at(1).key);
  EXPECT_NEAR(libffm[1].value, 14.8, 0.1);
}

TEST_F(DataFileTest, ReadsCriteoWithBucketsAndMissingValues) {
  const auto rows = Parse(CriteoLine(1, "1000") + CriteoLine(0, "1001") + CriteoLine(0, "20"));
  EXPECT_EQ(rows.at(0).second.size(), 39);
  EXPECT_EQ(rows[0].second, rows.at(1).second);
  EXPECT_NE(rows[0].second, rows.at(2).second);
}

TEST_F(DataFileTest, WholeNumbersUnderAHeaderKeepTheirIdentity) {
  const auto rows = Parse("click,user\n1,1000\n1,1001\n1,9007199254740993\n1,9007199254740992\n");
  EXPECT_EQ(rows.at(0).second.at(0), rows.at(1).second.at(0));
  EXPECT_NE(rows[0].second, rows[1].second);
  EXPECT_NE(rows.at(2).second, rows.at(3).second);
}

TEST_F(DataFileTest, TablesAsPeopleSaveThemGiveTheCleanResult) {
  const auto clean = Parse("site,click,price\nnews,1,2.5\nshop,0,\n");
  ASSERT_EQ(clean.size(), 2);
  for (const std::string_view saved : {
           "\xEF\xBB\xBFsite,click,price\r\nnews,1,2.5\r\nshop,0,\r\n",
           "site,click,price\rnews,1,2.5\rshop,0,",
           "Site\tCLICK\tPrice\nnews\tTRUE\t2.50\nshop\tFALSE\t\n",
           "sep=;\nsite;click;price\nnews;1,0;2,5\n;;\nshop;0;\n\n",
           "Click data\n\nsite | click | price\nnews | 1 | 2.5\nshop | 0 |\n",
           "\"site\", \"click\", \"price\"\n\"news\", \"1\", \"2.5\"\n\"shop\", \"0\", \"\"\n",
           ",site,click,price,\n0,news,1.0,2.5,\n,site,click,price,\n1,shop,0.0,,\n",
       }) {
    EXPECT_EQ(Parse(saved), clean) << saved;
  }
  EXPECT_EQ(Parse("site,bought,price\nnews,yes,2.5\nshop,no,\n", {.label = "bought"}), clean);
  EXPECT_EQ(Parse("label,n\n1,\"1,234,567.5\"\n"), Parse("label,n\n1,1234567.5\n"));
  EXPECT_EQ(Parse("label;n\n1;1.234,5\n0;12 345\n"), Parse("label,n\n1,1234.5\n0,12345\n"));
}

TEST_F(DataFileTest, NumbersAsSpreadsheetsShowThemGiveTheCleanResult) {
  const std::map<std::string, std::vector<std::string>> spellings = {
      {"-5", {"(5)", "5-", "( 5.00 )", "\u22125", "-$5", "$-5", "($5.00)", "$ (5)", "5,00- €"}},
      {"1234567",
       {"1,234,567", "12,34,567", "1'234'567", "1\u202F234\u202F567", "£1,234,567.00",
        "1.234.567,00\xA0\x80", "1,234567E+06"}},
      {"0.125", {"12.5%", "12,5 %", "0,125", "+0,125"}},
      {"0", {"$ -", "(0)", "0,00"}}};
  for (const auto& [plain, saved] : spellings) {
    for (const std::string& cell : saved) {
      EXPECT_EQ(Parse("label\tn\n1\t" + cell), Parse("label\tn\n1\t" + plain)) << cell;
    }
  }
  for (const std::string category : {"-", "$", "()", "--5", "(5)-", "5-5", "1.2.3", "e"}) {
    EXPECT_EQ(Parse("label\tn\n1\t" + category).at(0).second,
              (std::vector<Feature>{{HashOf(category, HashOf("n"))}}))
        << category;
  }
}

TEST_F(DataFileTest, OtherCellsTellADecimalMarkFromAMarkOfThousands) {
  const auto small = Parse("label,a,b\n1,1.234,7\n0,7,2.5\n");
  const auto large = Parse("label,a,b\n1,1234,7\n0,7,2.5\n");
  EXPECT_EQ(Parse("label\ta\tb\n1\t1,234\t7\n0\t7\t2,5\n"), small);
  EXPECT_EQ(Parse("label\ta\tb\n1\t1,234\t7\n0\t7\t2.5\n"), large);
  EXPECT_EQ(Parse("label;a;b\n1;1.234;7\n0;7;2.5\n"), small);
  EXPECT_EQ(Parse("label;a;b\n1;1.234;7\n0;7;2,5\n"), large);
}

TEST_F(DataFileTest, EachValueOfAListCountsAsItWouldAlone) {
  const auto joined = [this](const std::string& one_a_row, const ColumnOptions& options = {}) {
    std::vector<Feature> all;
    for (const auto& [clicked, features] : Parse("label\ttags\n" + one_a_row, options)) {
      all.insert(all.end(), features.begin(), features.end());
    }
    return all;
  };
  for (const std::string cell :
       {"a|b|c", "a,b,c", "a; b; c", "a^b^c", "['a', 'b', 'c']", "|a|b|c|"}) {
    EXPECT_EQ(joined("1\t" + cell), joined("1\ta\n1\tb\n1\tc")) << cell;
  }
  const auto ids = joined("1\t20011\n1\t20950\n1\t7\n1\t8\n1\t9");
  EXPECT_EQ(joined("1\t20011,20950\n1\t7,8,9"), ids);
  EXPECT_EQ(joined("1\t20011 20950\n1\t[7 8 9]"), ids);
  EXPECT_EQ(joined("1\tNew York").size(), 1);
  EXPECT_EQ(joined("1\tNew York", {.multi = {"tags"}}).size(), 2);
  EXPECT_EQ(joined("1\ta|b", {.category = {"Tags"}}),
            (std::vector<Feature>{{HashOf("a|b", HashOf("tags"))}}));
}

TEST_F(DataFileTest, CommasThatMayBeAListOrANumberAreNotGuessedAt) {
  const std::string pair = "label\tads\n1\t20011,20950\n";
  EXPECT_THAT(ErrorOf(pair), HasSubstr("\"20011,20950\", so its commas may separate values"));
  EXPECT_EQ(
      Parse(pair, {.multi = {"ads"}}).at(0).second,
      (std::vector<Feature>{{HashOf("20011", HashOf("ads"))}, {HashOf("20950", HashOf("ads"))}}));
  EXPECT_EQ(Parse(pair, {.number = {"ads"}}),
            Parse("label\tads\n1\t20011.2095\n", {.number = {"ads"}}));
  EXPECT_EQ(Parse(pair + "0\t3,05\n"), Parse("label\tads\n1\t20011.2095\n0\t3.05\n"));

  std::string short_ids = "label\tads\n";
  for (int id = 100; id < 400; ++id) short_ids += fmt::format("{}\t{},{}\n", id % 2, id + 7, id);
  EXPECT_THAT(ErrorOf(short_ids), HasSubstr("--multi \"ads\""));
  EXPECT_THAT(ErrorOf(short_ids + "1\t0,5\n1\t4,5,6\n"), HasSubstr("holds \"4,5,6\""));
}

TEST_F(DataFileTest, AListColumnSaysNothingOfTheDecimalMark) {
  EXPECT_EQ(Parse("label\tads\tn\n1\t4,5\t1,234\n0\t4,5,6\t7\n"),
            Parse("label\tads\tn\n1\t4|5\t1234\n0\t4|5|6\t7\n"));
}

TEST_F(DataFileTest, ASecondOutcomeIsNotTrainedOnUnasked) {
  const auto table = [](const std::function<std::string(int, bool)>& third) {
    std::string text = third ? "slot,click,other\n" : "slot,click\n";
    for (int row = 0; row < 400; ++row) {
      const bool clicked = row % 4 == 0;
      text += fmt::format("s{},{:d}{}\n", row % 3, clicked, third ? "," + third(row, clicked) : "");
    }
    return text;
  };
  for (const std::string& leaky :
       {table([](int row, bool clicked) { return clicked ? std::to_string(1 + row % 3) : "0"; }),
        table([](int row, bool clicked) { return clicked && row % 3 == 0 ? "TRUE" : "FALSE"; }),
        table([](int, bool clicked) { return clicked ? "2020-01-01T10:00" : ""; }),
        table([](int, bool clicked) { return clicked ? "0" : "1"; })}) {
    EXPECT_THAT(ErrorOf(leaky), HasSubstr("column \"other\" gives the label away"));
    EXPECT_EQ(Parse(leaky, {.ignore = {"other"}}), Parse(table({})));
    EXPECT_NE(Parse(leaky, {.keep = {"2"}}), Parse(table({})));
  }
  // A rare flag that happens to fall on clicks, and a flag of robots that never click.
  EXPECT_EQ(Parse(table([](int row, bool) { return row % 100 == 0 ? "1" : "0"; })).size(), 400);
  EXPECT_EQ(Parse(table([](int row, bool) { return row % 2 == 1 ? "1" : "0"; })).size(), 400);
  EXPECT_THAT(ErrorOf(table({}), {.ignore = {"slots"}}), HasSubstr("no column \"slots\""));
  EXPECT_THAT(ErrorOf(table({}), {.ignore = {"click"}}), HasSubstr("is the label"));
  EXPECT_THAT(ErrorOf("1 3:1\n", {.ignore = {"3"}}), HasSubstr("no columns to name"));
}

TEST_F(DataFileTest, ALabelGivenByNumberLosesNoRow) {
  const auto named = Parse("label,1,2\n0,news,7\n1,shop,0\n");
  EXPECT_EQ(Parse("0,news,7\n1,shop,0\n", Numbered(3)), named);
  EXPECT_EQ(Parse("# Day 1\n\n0;news;7\n1;shop;0\n", Numbered(3)), named);
  EXPECT_EQ(Parse("0,news,7\n1,shop,0\n", {.label = "0", .names = {"y", "1", "2"}}), named);
  for (const std::string header : {"0,1,2", "y,1,2"}) {
    EXPECT_THAT(ErrorOf(header + "\n0,news,7\n1,shop,0\n", {.label = "0"}),
                HasSubstr("--label takes the label's name"));
  }
  EXPECT_THAT(ErrorOf(",0,1,2\n0,0,news,7\n", {.label = "0", .names = {"i", "0", "1", "2"}}),
              HasSubstr("has the names of --columns"));
  EXPECT_EQ(Parse("news,1,7\nshop,0,0\n", Numbered(3, 1)),
            Parse("0,click,2\nnews,1,7\nshop,0,0\n"));
  EXPECT_EQ(Parse(CriteoLine(0) + CriteoLine(1), {.label = "0"}),
            Parse(CriteoLine(0) + CriteoLine(1)));
  EXPECT_EQ(Parse("1,0\n0,1\n0,1\n", Numbered(2)).size(), 3);
  EXPECT_THAT(ErrorOf("yes,news\nno,shop\n", {.label = "yes"}), HasSubstr("not a value"));
}

TEST_F(DataFileTest, AnUnreadableNumberAmongNumbersIsNamedOnce) {
  std::vector<std::string> doubts;
  Labels labels("");
  ReadDataFile(Write("label,n,day\n1,<5,2020-01-01\n1,NA,2020-01-02\n0,7,\n0,8*,\n"), {}, labels,
               [&](const ParsedRow& row, uint64_t) { doubts.push_back(row.doubt); });
  EXPECT_THAT(doubts,
              testing::ElementsAre("", "", HasSubstr("\"n\" holds numbers, but \"<5\""), ""));
}

TEST_F(DataFileTest, HeaderlessFilesAsPeopleSaveThemGiveTheCleanResult) {
  EXPECT_EQ(Parse("# made today\r\n1\t3:1.0\t4:2\r\n\r\n0,5:1"), Parse("1 3:1 4:2\n-1 5:1\n"));
  std::string criteo = CriteoLine(1) + "\n" + CriteoLine(0);
  const auto clean = Parse(criteo);
  std::ranges::replace(criteo, '\t', ';');
  EXPECT_EQ(Parse("Day 1\n" + criteo), clean);
}

TEST_F(DataFileTest, QuotedCellsMayHoldSeparatorsQuotesAndLineEnds) {
  const auto rows = Parse("label,text,n\n1,\"a, \"\"b\"\"\nc\",1\n0,5\" disk,1\n");
  ASSERT_EQ(rows.size(), 2);
  EXPECT_EQ(rows[0].second.back(), rows[1].second.back());
}

TEST_F(DataFileTest, ABadLineIsNamedWithItsCause) {
  EXPECT_THAT(ErrorOf("1 3:1\n\n0 4:x\n"), HasSubstr("data:3: expected index:value, but found"));
  EXPECT_THAT(ErrorOf("1 3:1\r\n0 4:nan\r\n"), HasSubstr("data:2: expected index:value"));
  EXPECT_THAT(ErrorOf("1 0:3:1\n0 4:1\n"), HasSubstr("data:2: expected field:index:value"));
  EXPECT_THAT(ErrorOf("2 3:1\n"), HasSubstr("every label is \"2\""));
  EXPECT_THAT(ErrorOf("1 3:1\n0 3:1\n-1 3:1\n"),
              HasSubstr("data:3: the label is \"-1\", but there are two"));
  EXPECT_THAT(ErrorOf(CriteoLine(1) + CriteoLine(0, "x")),
              HasSubstr("data:2: column \"i1\" holds"));
  EXPECT_THAT(ErrorOf("1\t2\n" + CriteoLine(0)), HasSubstr("data:1: expected 40 columns"));
  EXPECT_THAT(ErrorOf("#N/A" + CriteoLine(0) + CriteoLine(0)),
              HasSubstr("data:2: the label is \"0\", but another is \"#N/A0\""));
  EXPECT_THAT(ErrorOf("label,a\n1,x\n0,y,z\n"), HasSubstr("data:3: expected 2 columns"));
  EXPECT_THAT(ErrorOf("label,a\n,x\n"), HasSubstr("data:2: the label is \"\""));
  EXPECT_THAT(ErrorOf("label,a\n1,\"x\n0,y\n"), HasSubstr("data:2: a quote is never closed"));
  EXPECT_THAT(ErrorOf("label\ta\n1\t\"x\n0\ty\n0\t\"z\n"), HasSubstr("data:2: a quote is never"));
}

TEST_F(DataFileTest, AnUnusableFileIsRefusedWithItsCause) {
  EXPECT_THAT(ErrorOf("\n\n"), HasSubstr("data: the file is empty"));
  EXPECT_THAT(ErrorOf("label,a\n"), HasSubstr("data: there are no examples"));
  EXPECT_THAT(ErrorOf("y,a\n1,x\n"), HasSubstr("--label"));
  EXPECT_THAT(ErrorOf("label,click\n1,0\n"), HasSubstr("more than one column"));
  EXPECT_THAT(ErrorOf(std::string("\xFF\xFEl\0a\0", 6)), HasSubstr("not UTF-8"));
  EXPECT_THAT(ErrorOf(std::string(2 * LineReader::kLongestLine, 'x')), HasSubstr("longer than"));
  EXPECT_THAT(ErrorOfPath(Write("y,a\n1,x\n"), {.label = "z"}),
              HasSubstr("no header with the column \"z\""));
  EXPECT_THAT(ErrorOfPath(Write("") + ".absent"), HasSubstr("No such file"));
}

TEST_F(DataFileTest, AFileLogLoadsAnyRangeOfItsFilesAndHoldsOutTheLastFifth) {
  const std::vector<std::string> paths{Write("1 1:1\n0 2:0.5 3:1 4:0.25\n0\n", "a"),
                                       Write("1 5:1 6:1\n0 7:0.5 8:1\n", "b")};
  const FileLog log(paths, {});
  EXPECT_EQ(log.training_size(), 4);
  EXPECT_EQ(log.held_out().end, 5);
  Batch batch;
  log.Load({1, 5}, batch);
  std::vector<Example> loaded;
  for (size_t i = 0; i < batch.size(); ++i) {
    loaded.emplace_back(batch.clicked(i), std::vector<Feature>());
    for (const auto [slot, value] : batch.entries(i)) {
      loaded.back().second.push_back({batch.keys()[slot], value});
    }
  }
  EXPECT_EQ(loaded, Parse("0 2:0.5 3:1 4:0.25\n0\n1 5:1 6:1\n0 7:0.5 8:1\n"));
  EXPECT_NE(log.digest(), FileLog(std::vector{paths[1], paths[0]}, {}).digest());
}

}  // namespace
}  // namespace paceline
