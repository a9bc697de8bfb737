#include <cmath>
#include <set>
#include <utility>

#include "apps/train/file_log.h"
#include "train/click_formats_fixture.h"

namespace paceline {
namespace {

using testing::ElementsAre;

TEST_F(ClickFormatsTest, VowpalWabbitHasNamespacesScalesAndTags) {
  const auto rows = Parse("1 'a |user joe age:0.5 |ad:0.5 joe\n\n-1 2 b|user  joe | 3:0.25\n");
  ASSERT_EQ(rows.size(), 2);
  const std::vector<Feature>& first = rows[0].second;
  ASSERT_EQ(first.size(), 3);
  EXPECT_TRUE(rows[0].first);
  EXPECT_NE(first[0].key, first[2].key);
  EXPECT_EQ(first[1].value, 0.5);
  EXPECT_EQ(first[2].value, 0.5);
  EXPECT_EQ(rows[1], Example(false, {first[0], Parse("0 3:0.25").at(0).second.at(0)}));
  EXPECT_EQ(Parse("1 | 3:1 4\n0 | 5\n"), Parse("1 3:1 4:1\n0 5:1\n"));
  EXPECT_THAT(ErrorOf("1 |a b\n0 |a b:c\n"), HasSubstr("data:2: expected name or name:value"));
  EXPECT_THAT(ErrorOf("1 1 0.3 |a b\n"), HasSubstr("base prediction"));
  EXPECT_THAT(ErrorOf("1 |a b\n|a b\n"), HasSubstr("data:2: the label is \"\""));
}

TEST_F(ClickFormatsTest, EachFormatHasWeights) {
  const auto expected = ElementsAre(2.5, -1);
  EXPECT_THAT(Weights("1 2.5 'x |a b:0.5\n0 7|a b\n"), expected);
  EXPECT_THAT(Weights("1:2.5 3:0.5\n0 3:1\n"), expected);
  EXPECT_THAT(Weights("w;click;a\n2,5;1;x\n1;0;y\n", {.weight = {"w"}}), expected);
  EXPECT_EQ(Parse("w,click,a\n2,1,x\n", {.weight = {"w"}}), Parse("click,a\n1,x\n"));
  EXPECT_THAT(ErrorOf("1:-2 3:1\n"), HasSubstr("data:1: the weight is"));
  EXPECT_THAT(ErrorOf("click,w\n1,\n", {.weight = {"w"}}), HasSubstr("data:2: the weight is"));
}

TEST_F(ClickFormatsTest, AnyTwoLabelsWillDoInEitherOrder) {
  for (const auto& [click, other] : std::vector<std::pair<std::string, std::string>>{
           {">50K", "<=50K"}, {"2", "1"}, {"10", "9"}, {"Y", "N"}, {"spam", "not_spam"}}) {
    const std::string rows = fmt::format("x,{}\ny,{}\n", click, other);
    const std::string reversed = fmt::format("y,{}\nx,{}\n", other, click);
    EXPECT_THAT(Weights("a,label\n" + rows), ElementsAre(1, -1)) << click;
    EXPECT_THAT(Weights("a,label\n" + reversed), ElementsAre(-1, 1)) << click;
    EXPECT_THAT(Weights("a,label\n" + rows, {.positive = other}), ElementsAre(-1, 1)) << click;
    EXPECT_THAT(Weights(rows, {.label = "1"}), ElementsAre(1, -1)) << click;
    EXPECT_THAT(Weights("a,b\n" + rows, {.label = "1"}), ElementsAre(1, -1)) << click;
  }
  EXPECT_EQ(Parse("click:0 1:1\nclick:1 2:1\n"), Parse("0 1:1\n1 2:1\n"));
  EXPECT_THAT(ErrorOf("label,a\nx,1\ny,1\nz,1\n"), HasSubstr("data:4: the label is \"z\""));
  EXPECT_THAT(ErrorOf("label,a\nx,1\ny,1\n", {.positive = "z"}), HasSubstr("--positive"));
  EXPECT_THAT(Weights("label,a\nx,1\n", {.positive = "z"}), ElementsAre(-1));
}

TEST_F(ClickFormatsTest, ALaterRunReadsLabelsAsTheModelDid) {
  const auto after = [this](std::string_view text, const ColumnOptions& options = {}) {
    return ColumnOptions{
        .known_labels = FileLog(std::vector{Write(text)}, options, {.last = 0}).reading().labels};
  };
  const ColumnOptions first = after("1 1:1\n2 1:1\n");
  EXPECT_THAT(Weights("1 1:1\n", first), ElementsAre(-1));
  EXPECT_THAT(Weights("2 1:1\n", after("1 1:1\n", first)), ElementsAre(1));
  EXPECT_THAT(Weights("Y 1:1\nN 1:1\n", first), ElementsAre(1, -1));
  EXPECT_THROW(Weights("1 1:1\n0 1:1\n", first), InvalidArgument);
  EXPECT_THAT(Weights("1 1:1\n0 1:1\n", {.positive = "1", .known_labels = first.known_labels}),
              ElementsAre(1, -1));
  EXPECT_THAT(Weights("1 1:1\n-1 1:1\n", after("0 1:1\n1 1:1\n")), ElementsAre(1, -1));
}

TEST_F(ClickFormatsTest, AHeaderOfNumbersIsNotScored) {
  for (const std::string trained : {"label,0,1\n1,5,6\n0,7,8\n", "0,1,label\n5,6,1\n7,8,0\n"}) {
    EXPECT_EQ(Scored(trained, trained).size(), 2);
    EXPECT_EQ(Scored(trained, "0,1\n5,6\n7,8\n"), Scored(trained, trained));
  }
}

TEST_F(ClickFormatsTest, FilesMayDifferInHowTheyWriteNoClickOnly) {
  const std::string zero = Write("1 1:1\n0 1:1\n", "zero");
  EXPECT_EQ(FileLog(std::vector{zero, Write("-1 1:1\n1 1:1\n")}, {}).held_out().end, 4);
  EXPECT_THROW(FileLog(std::vector{zero, Write("2 1:1\n1 1:1\n")}, {}), InvalidArgument);
}

TEST_F(ClickFormatsTest, ATableWithNoHeaderHasItsLabelAtTheOneEndThatCanBe) {
  const auto named = Parse("label,1,2\n0,click,0\n1,click,7\n", {.label = "label"});
  EXPECT_EQ(Parse("0,click,0\n1,click,7\n"), named);
  EXPECT_EQ(Parse("0|click|0\n1|click|7\n"), named);
  EXPECT_EQ(Parse("a\t1\nb\t0\n"), Parse("0,label\na,1\nb,0\n"));
  EXPECT_THAT(ErrorOf("0,a,1\n1,b,1\n"), HasSubstr("--label"));
}

TEST_F(ClickFormatsTest, ATableWithBarsAndSpacesIsNotVowpalWabbit) {
  EXPECT_EQ(Parse("0|ad1|New York\n1|ad2|Paris\n"), Parse("0,ad1,New York\n1,ad2,Paris\n"));
  EXPECT_EQ(Parse("0|ad1|Paris\n1|ad2|New York\n"), Parse("0,ad1,Paris\n1,ad2,New York\n"));
  EXPECT_EQ(Parse("1|user joe|ad\n0|user ann|ad x\n"), Parse("1 |user joe\n0 |user ann |ad x\n"));
  const std::string either = "0|New York\n1|San Jose\n";
  EXPECT_THAT(ErrorOf(either), HasSubstr("a table with bars, or Vowpal Wabbit"));
  EXPECT_EQ(Parse(either, {.label = "0"}), Parse("0,New York\n1,San Jose\n"));
}

TEST_F(ClickFormatsTest, ADecimalCommaDoesNotSeparateALabel) {
  for (const std::string whole : {"0", "1"}) {
    EXPECT_EQ(Parse("0,63;a;1\n" + whole + ",25;b;0\n"), Parse("0.63;a;1\n" + whole + ".25;b;0\n"));
  }
  EXPECT_EQ(Parse("0,63;a;0\n"), Parse("0.63;a;0\n"));
  EXPECT_THAT(ErrorOf("0,63;a;sale\n0,25;b;none\n"), HasSubstr("--label"));
  EXPECT_EQ(Parse("0;6,5\n1;3,5\n0;2,5\n", {.label = "0"}), Parse("0;6.5\n1;3.5\n0;2.5\n"));
  EXPECT_THAT(ErrorOf("0,a;1\n1,b;0\n"), HasSubstr(R"(separated by "," or by ";")"));
}

TEST_F(ClickFormatsTest, ATimeInTheSecondColumnIsNotLibsvm) {
  for (const char* time : {"12:30", "12:30:00", "2027-01-07T01:00:00"}) {
    const std::string rows = fmt::format("1,{0},a\n0,{0},b\n", time);
    EXPECT_EQ(Parse(rows), Parse("label,1,2\n" + rows)) << time;
  }
  EXPECT_THAT(ErrorOf("1 price:3\n"), HasSubstr("expected index:value"));
}

TEST_F(ClickFormatsTest, TwoStrayQuotesDoNotSwallowRows) {
  for (const std::string between : {"", "0\tshoes\n", "0\tshoes\n\n"}) {
    EXPECT_THAT(ErrorOf("label\tquery\n1\t\"red shoes\n" + between + "0\ttv 55\"\n"),
                HasSubstr("data:2: a quoted cell begins here"));
  }
  EXPECT_EQ(Parse("label,text\n1,\"good\nthanks, Ann\"\n0,bad\n").size(), 2);
}

TEST_F(ClickFormatsTest, RowsAreScoredWithTheMarksThatTheyWereTrainedWith) {
  const std::string trained = "0;16,89;3,79\n1;2,5;1,234\n";
  const auto expected = ElementsAre(Parse(trained).at(1).second);
  for (const char* text : {"1;2,5;1,234\n", "2,5;1,234\n", "2.5,1.234\n"})
    EXPECT_THAT(Scored(trained, text), expected) << text;
  EXPECT_THROW(Scored("0,16.89,3.79\n1,2.5,1.2\n", trained), InvalidArgument);
  const std::string tabs = "click\tn\n0\t2,5\n1\t1,234\n";
  EXPECT_THAT(Scored(tabs, "click\tn\n1\t1,234\n"), ElementsAre(Parse(tabs).at(1).second));
}

TEST_F(ClickFormatsTest, AnAbsentWeightIsToldFromAnAbsentLabel) {
  const ColumnOptions options{.label = "0", .weight = {"3"}};
  const std::string trained = "0,a,x,1.5\n1,b,y,2\n0,c,z,1\n";
  for (const char* text : {"0,a,x\n1,b,y\n0,c,z\n", "a,x,1.5\nb,y,2\nc,z,1\n", "a,x\nb,y\nc,z\n"})
    EXPECT_EQ(Scored(trained, text, options), Scored(trained, trained, options)) << text;
  EXPECT_THROW(Scored(trained, "1,a,2\n", options), InvalidArgument);
}

TEST_F(ClickFormatsTest, AFirstRowThatLooksLikeATitleIsScored) {
  for (const std::string first : {"|\n", "| b\n", "id| b\n", "|\n\n| b\n"}) {
    const std::string trained = "1 | b x\n0 | c y\n";
    const auto rows = Scored(trained, "| b x\n" + first + "| c y\n");
    EXPECT_EQ(Scored(trained, first + "| c y\n"), std::vector(rows.begin() + 1, rows.end()));
  }
  EXPECT_EQ(Scored("1,a,7\n0,b,8\n", ",\na,7\n").size(), 2);
  EXPECT_EQ(Scored("click,a,n\n1,a,7\n0,b,8\n", ",\na,n\na,7\n").size(), 1);
}

TEST_F(ClickFormatsTest, ALineThatIsNoRowIsNotScored) {
  const std::string named = "click,a,b\n1,x,y\n0,z,w\n";
  const std::string bare = "1,x,y\n0,z,w\n";
  EXPECT_EQ(Scored(named, named + "# one, two, three\n").size(), 2);
  EXPECT_EQ(Scored(named, named + "pending,a,w\npending,-,-\n?,x,y\n").size(), 5);
  EXPECT_EQ(Scored(named, "a,b,click\n# 1,y,0\n").size(), 1);
  for (const std::string& text : {named + "click,b,a\n", named + "-----,-,-\n",
                                  std::string("a,b\nx,y\nb,a\n"), std::string("a,b\n# x, y\n")}) {
    EXPECT_THROW(Scored(named, text), InvalidArgument) << text;
  }
  for (const std::string header : {"click,a,b\n", "sold,a,b\n"})
    EXPECT_THROW(Scored(bare, header + bare), InvalidArgument) << header;
  EXPECT_THROW(Scored("1 3:1\n0 4:1\n", named), InvalidArgument);
}

TEST_F(ClickFormatsTest, ALaterDayMustRepeatTheColumnOptions) {
  const std::string table = "click,a,w\n1,7,2\n0,8,3\n";
  EXPECT_THROW(LastDay({table, table}, {.category = {"a"}}), InvalidArgument);
  EXPECT_THROW(LastDay({table, "a,click\n7,1\n8,0\n", table}, {.weight = {"w"}}), InvalidArgument);
  const EarlierData earlier = FileLog(std::vector{Write(table)}, {.ignore = {"w"}}).reading().data;
  EXPECT_EQ(LastDay({table}, {.keep = {"w"}, .earlier = earlier}), LastDay({table}));
  EXPECT_EQ(LastDay({table}, {.ignore = {"w"}, .earlier = earlier}),
            LastDay({table}, {.ignore = {"w"}}));
  EXPECT_NO_THROW(
      LastDay({table}, {.earlier = {.layout = {.columns = {{"0"}}}, .has_all_columns = false}}));
}

TEST_F(ClickFormatsTest, AFileThatWouldTrainOtherWeightsIsRefused) {
  const std::string table = "click,a,b\n1,x,y\n0,z,w\n";
  const std::string bare = "1,x,y\n0,z,w\n";
  const std::string indices = "1 3:1\n0 4:1\n";
  for (const auto& [first, second] :
       std::vector<std::pair<std::string, std::string>>{{bare, table},
                                                        {table, bare},
                                                        {table, "1,x\n0,z\n"},
                                                        {bare, "x,y,1\nz,w,0\n"},
                                                        {table, indices},
                                                        {indices, table}}) {
    EXPECT_THROW(LastDay({first, second}), InvalidArgument) << second;
  }
  const std::string two = "sale,click,a\n1,0,x\n0,1,y\n";
  EXPECT_THROW(LastDay({two, two}, {.label = "sale", .ignore = {"click"}}), InvalidArgument);
  EXPECT_NO_THROW(LastDay({table, "c,click,a\nq,1,x\nr,0,z\n"}));
  EXPECT_NO_THROW(LastDay({bare, "1,x,y,q\n0,z,w,r\n"}));
}

TEST_F(ClickFormatsTest, TheLabelOfATableWithNoHeaderMovesOnlyIfItIsNamed) {
  const std::string narrow = "x,y,1\nz,w,0\n";
  const std::string wide = "x,y,1,0\nz,w,0,1\n";
  EXPECT_NO_THROW(LastDay({narrow, narrow}));
  EXPECT_THROW(LastDay({narrow, wide}), InvalidArgument);
  EXPECT_THROW(LastDay({wide, narrow}), InvalidArgument);
  EXPECT_THROW(LastDay({wide, wide}, {.label = "2"}), InvalidArgument);
  const EarlierData earlier = FileLog(std::vector{Write(narrow)}, {}).reading().data;
  for (const char* label : {"2", "3"})
    EXPECT_NO_THROW(LastDay({wide}, {.label = label, .earlier = earlier}));
}

TEST_F(ClickFormatsTest, AFirstLineOfWordsThatTheModelHasNeverMetIsRefused) {
  const std::string words = "1,paris,web\n0,rome,app\n";
  const std::string numbers = "1,5,7\n0,6,8\n";
  EXPECT_THROW(Scored(words, "city,kind\nparis,app\nlyon,web\nc9,k9\n"), InvalidArgument);
  EXPECT_THROW(Scored(words, "city,kind\nparis,app\ncity,kind\nrome,web\n"), InvalidArgument);
  EXPECT_THROW(Scored(words, ",\ncity,kind\nparis,app\n"), InvalidArgument);
  EXPECT_THROW(Scored(numbers, "f1,f2\n5,8\n"), InvalidArgument);
  for (const char* text :
       {"lyon,web\nparis,app\n", "lyon,tv\noslo,radio\n", "c9,k9\nparis,app\n",
        "0,lyon,tv\n0,paris,app\n", "no,lyon,tv\nno,paris,app\n", "lyon,\nparis,app\n"}) {
    EXPECT_EQ(Scored(words, text).size(), 2) << text;
  }
  EXPECT_EQ(Scored(words, "lyon,tv\n").size(), 1);
}

TEST_F(ClickFormatsTest, AFirstLineThatCountsTheColumnsIsRefused) {
  const std::string ids = "1,u1,s1,v1,v2\n0,u2,s2,v3,v4\n";
  for (const std::string header : {"f1,f2,f3,f4", "_c0,_c1,_c2,_c3", "I1,I2,C01,C02"}) {
    EXPECT_THROW(Scored(ids, header + "\nu1,s2,v1,v4\n"), InvalidArgument) << header;
  }
  for (const std::string row : {"u7,s8,v7,v8", "v7,v8,v9,v10", "x1,x2,v1,v2"}) {
    EXPECT_EQ(Scored(ids, row + "\nu1,s2,v1,v4\n").size(), 2) << row;
  }
}

TEST_F(ClickFormatsTest, WithNoHeaderColumnsComeAndGoAtTheEnd) {
  const std::string first = "1,mon,ann,31,web\n0,mon,bob,45,app\n";
  const ColumnOptions next = After(first);
  for (const char* text :
       {"1,tue,ann,31,web,app\n0,tue,bob,45,app,web\n", "1,tue,cy,9,tv,x\n0,tue,di,8,pc,y\n",
        "1,tue,ann,31,,app\n0,tue,bob,45,,web\n", "1,tue,ann,31\n0,tue,bob,45\n"}) {
    EXPECT_EQ(Parse(text, next).size(), 2) << text;
  }
  EXPECT_EQ(Parse("1,tue,ann,31,tv,web\n0,tue,bob,45,pc,app\n", next).size(), 2);
}

TEST_F(ClickFormatsTest, VersionsThatCameLaterDoNotChangeTheDecimalMark) {
  ColumnOptions third = After("click;os;price\n1;14.2;2,50\n0;15.1;1.250\n",
                              After("click;os;price\n1;14;2,50\n0;15;1.250\n"));
  const std::string whole = "click;os;price\n1;14.2;1.250\n0;15.1;3\n";
  EXPECT_THAT(ErrorOf(whole, third), HasSubstr("depends on the decimal mark"));
  EXPECT_EQ(Parse("click;os;price\n1;14.2;250\n0;15.100;3\n", third).size(), 2);
  EXPECT_EQ(Parse("click;os;price\n1;14.2;1.250\n0;15.1;3.5\n", third).size(), 2);
  third.keep = {"os"};
  EXPECT_EQ(Parse(whole, third), Parse("click;os;price\n1;14.2;1.25\n0;15.1;3\n", third));
  third.category = std::exchange(third.keep, {});
  EXPECT_EQ(Parse(whole, third), Parse("click;os;price\n1;14.2;1250\n0;15.1;3\n", third));
}

TEST_F(ClickFormatsTest, AColumnsCommasKeepTheirMeaningFromDayToDay) {
  const std::string lists = "click\ttags\n1\t1,2,3\n0\t3,17\n";
  const std::string pairs = "click\ttags\n1\t3,17\n0\t4,5\n";
  const std::string singles = "click\ttags\n1\t3\n0\t4\n";
  const uint64_t as_lists = LastDay({"click\ttags\n1\t3|17\n0\t4|5\n"});
  EXPECT_EQ(LastDay({lists, pairs}), as_lists);
  EXPECT_EQ(LastDay({singles, lists, singles, pairs}), as_lists);
  EXPECT_NE(LastDay({pairs, singles, pairs}), as_lists);
  EXPECT_THROW(LastDay({pairs, singles, lists}), InvalidArgument);
  EXPECT_EQ(Scored(pairs, lists).at(1), Scored(pairs, pairs).at(0));
}

TEST_F(ClickFormatsTest, AnyFileOfARunShowsThatAColumnHoldsLists) {
  const auto read = [&](std::string_view first, const EarlierData& earlier = {}) {
    const std::vector paths{Write(fmt::format("click\ttags\n1\t{}\n0\t4\n", first), "first"),
                            Write("click\ttags\n1\t3\n0\t4\n", "second"),
                            Write("click\ttags\n1\t1,2,3\n0\t3,17\n", "third")};
    return ReadTrainingFiles(paths, {.earlier = earlier}, {.last = 0});
  };
  EXPECT_EQ(read("3,17")->digest(), read("3|17")->digest());
  EXPECT_EQ(read("3,17", read("3,17")->reading().data)->digest(), read("3|17")->digest());
  EXPECT_THROW(read("3,05"), InvalidArgument);
  const EarlierData trained{.layout = {.columns = {{"click", Column::Kind::kLabel},
                                                   {.name = "tags", .comma_numbers = true}},
                                       .has_header = true}};
  EXPECT_THROW(read("3,17", trained), InvalidArgument);
}

TEST_F(ClickFormatsTest, ALaterMultiKeepsTheKeysThatAColumnHas) {
  const auto read = [&](std::string_view cell, const ColumnOptions& options) {
    const std::string text = fmt::format("click\ttags\n1\t{}\n0\t17\n0\t0\n1\tred\n", cell);
    const FileLog log(std::vector{Write(text)}, options, {.last = 0});
    return std::pair(log.digest(), log.reading().data);
  };
  const auto [plain, after_plain] = read("3|17|a|b", {});
  const auto [later, after_later] = read("3,17,a,b", {.multi = {"tags"}, .earlier = after_plain});
  EXPECT_EQ(later, plain);
  EXPECT_EQ(read("3 17 a b", {.multi = {"tags"}, .earlier = after_later}).first, plain);

  const auto [multi, after_multi] = read("3,17", {.multi = {"tags"}});
  const EarlierData after_keep = read("3", {.keep = {"tags"}, .earlier = after_multi}).second;
  EXPECT_EQ(read("3,17", {.multi = {"tags"}, .earlier = after_keep}).first, multi);
}

TEST_F(ClickFormatsTest, NoLaterOptionSplitsANameThatTheModelKnows) {
  const auto read = [&](std::string_view cell, const ColumnOptions& options) {
    const std::string text = fmt::format("click\ttags\n1\t{}\n0\tred\n", cell);
    return FileLog(std::vector{Write(text)}, options, {.last = 0}).reading().data;
  };
  const auto refuses = [&](std::string_view cell, const ColumnOptions& options, const char* words) {
    EXPECT_THAT([&] { read(cell, options); },
                testing::ThrowsMessage<InvalidArgument>(testing::HasSubstr(words)));
  };
  for (const char* cell : {"New York", "Paris|New York"}) {
    const EarlierData two_days = read("Rome", {.earlier = read(cell, {})});
    refuses("a|b", {.multi = {"tags"}, .earlier = two_days}, "such as \"New York\"");
    EXPECT_NO_THROW(read("New York|San Jose", {.earlier = two_days}));
  }
  const EarlierData marked = read("Smith, J", {.category = {"tags"}});
  refuses("a", {.multi = {"tags"}, .earlier = marked}, "Smith, J");
  refuses("a", {.keep = {"tags"}, .earlier = marked}, "Smith, J");
  const EarlierData spaced = read("New York", {.category = {"tags"}});
  EXPECT_NO_THROW(read("a", {.keep = {"tags"}, .earlier = spaced}));
  const EarlierData lists = read("New York|Rome", {.multi = {"tags"}});
  EXPECT_NO_THROW(read("red blue", {.multi = {"tags"}, .earlier = lists}));

  // A model of 0.7.0 has the weights, but no note of the name.
  const uint64_t trained = Parse("click\ttags\n1\tNew York\n0\tred\n").at(0).second.at(0).key;
  const ColumnOptions upgraded{
      .multi = {"tags"}, .earlier = read("Rome", {}), .knows = [&](std::span<const uint64_t> keys) {
        return std::ranges::count(keys, trained) > 0;
      }};
  refuses("New York", upgraded, "would split");
  refuses("Rome|New York", upgraded, "would split");
  EXPECT_NO_THROW(read("red blue", upgraded));
}

TEST_F(ClickFormatsTest, TheFirstFileThatNeedsADecimalMarkSettlesDoubt) {
  const auto day = [](std::string_view price) {
    return fmt::format("click\tprice\n1\t{}\n0\t1\n", price);
  };
  EXPECT_EQ(LastDay({day(""), day("2,5"), day(""), day("1,250")}), LastDay({day("1.25")}));
  EXPECT_EQ(LastDay({day("1,250"), day("2,5"), day("1,250")}), LastDay({day("1,250")}));
  EXPECT_EQ(LastDay({day("2.5"), day("2,5")}), LastDay({day("2.5")}));
}

TEST_F(ClickFormatsTest, IndexValueDataMustHaveNamesOfAKindThatTheModelHas) {
  const std::string libsvm = "1 3:1\n0 4:1\n";
  EXPECT_THROW(LastDay({libsvm, "1 1:3:1\n0 1:4:1\n"}), InvalidArgument);
  EXPECT_THROW(LastDay({libsvm, "1 |a 3\n0 |a 4\n"}), InvalidArgument);
  EXPECT_NO_THROW(LastDay({libsvm, "1 | 3 |a b\n0 | 4\n", "1 |a b\n0 |a c\n", libsvm}));
}

TEST_F(ClickFormatsTest, ADatabasesNullIsAnEmptyCell) {
  EXPECT_EQ(Parse(CriteoLine(1, "\\N") + CriteoLine(0, "NULL")),
            Parse(CriteoLine(1, "") + CriteoLine(0, "")));
  EXPECT_EQ(Parse("label,a\n1,\\N\n"), Parse("label,a\n1,\n"));
}

TEST_F(ClickFormatsTest, AQuoteThatOnlyStartsACellIsText) {
  EXPECT_EQ(Parse("label\ta\tb\n1\t\"Best\" shoes\tx\n"),
            Parse("label,a,b\n1,\"\"\"Best\"\" shoes\",x\n"));
}

TEST_F(ClickFormatsTest, AnotherFormatIsNamed) {
  EXPECT_THAT(ErrorOf(std::string("PAR1\x15\0\n", 7)), HasSubstr("data: this is Parquet"));
  EXPECT_THAT(ErrorOf("{\"click\": 1, \"a\": 2}\n"), HasSubstr("this is JSON"));
  EXPECT_EQ(Parse("ORCID,label\nx,1\n").size(), 1);
}

TEST_F(ClickFormatsTest, TheHeldOutPartCanBeSet) {
  std::string text;
  for (int row = 0; row < 15; ++row) text += fmt::format("{} {}:1\n", row % 2, row);
  const std::vector paths{Write(text)};
  const FileLog fifth(paths, {});
  EXPECT_EQ(fifth.training_size(), 12);
  EXPECT_EQ(FileLog(paths, {}, {.last = 3}).digest(), fifth.digest());
  EXPECT_EQ(FileLog(paths, {}, {.last = 0.5}).training_size(), 7);
  const FileLog whole(paths, {}, {.last = 0});
  EXPECT_NE(whole.digest(), fifth.digest());
  const FileLog with_file(paths, {}, {.files = {Write("1 1:1\n", "other")}});
  EXPECT_EQ(with_file.held_out().begin, 15);
  EXPECT_EQ(with_file.held_out().end, 16);
  EXPECT_EQ(with_file.digest(), whole.digest());
  for (const double last : {15.0, 1.5, std::nan("")})
    EXPECT_THROW(FileLog(paths, {}, {.last = last}), InvalidArgument);
}

TEST_F(ClickFormatsTest, RowsAreScoredWithOrWithoutLabelsAndHeaders) {
  const std::string trained = "ads\tclick\tn\n4,5,6\t1\t7\n4,5\t0\t\n";
  const auto rows = Parse(trained);
  const auto expected = ElementsAre(rows.at(1).second);
  for (const char* text : {"ads\tclick\tn\n4,5\t?\t\n", "ads;other;n\n4,5;x;\n"})
    EXPECT_THAT(Scored(trained, text), expected) << text;
  EXPECT_EQ(Scored(trained, "ads,n\n4,7\n,\n\n").size(), 2);
  EXPECT_THROW(Scored(trained, "a,b\n4,7\n"), InvalidArgument);
  EXPECT_EQ(Scored("1,a,7\n0,b,8\n", "a,7\n"), Scored("1,a,7\n0,b,8\n", "0,a,7\n"));
  EXPECT_THROW(Scored(trained, "ads,m\n4,7\n"), InvalidArgument);
  const std::string criteo = CriteoLine(1) + CriteoLine(0);
  EXPECT_EQ(Scored(criteo, CriteoLine(1, "").substr(2)), Scored(criteo, CriteoLine(1, "")));
  EXPECT_EQ(Scored("1 |a b\n0 |a c\n", "|a b\n'tag |a c\n").size(), 2);
  EXPECT_THROW(Scored("1 3:1\n0 4:1\n", "3:1 4:1\n"), InvalidArgument);
}

}  // namespace
}  // namespace paceline
