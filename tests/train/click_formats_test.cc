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
    EXPECT_THAT(Weights(rows, Numbered(2, 1)), ElementsAre(1, -1)) << click;
    EXPECT_THAT(Weights("a,b\n" + rows, {.label = "b"}), ElementsAre(1, -1)) << click;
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
    EXPECT_THAT(ScoringError(trained, "0,1\n5,6\n0,1\n"), HasSubstr("or the header again"));
    EXPECT_THAT(ScoringError(trained, "1,0,1\n0,7,8\n"), HasSubstr("--columns"));
  }
}

TEST_F(ClickFormatsTest, FilesMayDifferInHowTheyWriteNoClickOnly) {
  const std::string zero = Write("1 1:1\n0 1:1\n", "zero");
  EXPECT_EQ(FileLog(std::vector{zero, Write("-1 1:1\n1 1:1\n")}, {}).held_out().end, 4);
  EXPECT_THROW(FileLog(std::vector{zero, Write("2 1:1\n1 1:1\n")}, {}), InvalidArgument);
}

TEST_F(ClickFormatsTest, ATableWithNoHeaderNeedsItsColumnsNamed) {
  const auto named = Parse("label,1,2\n0,click,0\n1,click,7\n", {.label = "label"});
  for (const char* text : {"0,click,0\n1,click,7\n", "0|click|0\n1|click|7\n",
                           "# label,1,2\n0,click,0\n1,click,7\n"}) {
    EXPECT_EQ(Parse(text, Numbered(3)), named) << text;
    EXPECT_EQ(Parse(text, {.names = {"Label", "1", "2"}}), named) << text;
    EXPECT_THAT(ErrorOf(text), HasSubstr("--columns")) << text;
    EXPECT_THAT(ErrorOf(text, {.label = "0"}), HasSubstr("--columns")) << text;
  }
  EXPECT_EQ(Parse("a\t1\nb\t0\n", Numbered(2, 1)), Parse("0,label\na,1\nb,0\n"));
  EXPECT_THAT(ErrorOf("0,a,1\n", {.names = {"x", "y", "z"}}), HasSubstr("--label"));
  EXPECT_THAT(ErrorOf("0,a,1\n", Numbered(4)), HasSubstr("expected the 4 columns"));
}

TEST_F(ClickFormatsTest, WithColumnsNoLineIsAHeader) {
  const ColumnOptions named{.names = {"click", "a", "b"}};
  const std::string rows = "1,3,4\n0,1,2\n";
  EXPECT_EQ(Scored(rows, "0,1,2\n" + rows, named, named).size(), 3);
  EXPECT_EQ(Scored(rows, rows, Numbered(3), Numbered(3)).size(), 2);
  EXPECT_THAT(ErrorOf("Click,a,b\n" + rows, named), HasSubstr("has the names of --columns"));
  EXPECT_THAT(ErrorOf("0,1,2\n" + rows, Numbered(3)), HasSubstr("has the names of --columns"));
  EXPECT_THAT(ScoringError(rows, rows, named), HasSubstr("--columns"));
  EXPECT_EQ(Scored(rows, "a,b\n3,4\n1,2\n", named), Scored(rows, rows, named, named));
}

TEST_F(ClickFormatsTest, ATableWithBarsAndSpacesIsNotVowpalWabbit) {
  for (std::string text : {"0|ad1|New York\n1|ad2|Paris\n", "0|ad1|Paris\n1|ad2|New York\n"}) {
    EXPECT_THAT(ErrorOf(text), HasSubstr("--columns"));
    const auto rows = Parse(text, Numbered(3));
    std::ranges::replace(text, '|', ',');
    EXPECT_EQ(rows, Parse(text, Numbered(3)));
  }
  EXPECT_EQ(Parse("1|user joe|ad\n0|user ann|ad x\n"), Parse("1 |user joe\n0 |user ann |ad x\n"));
  const std::string either = "0|New York\n1|San Jose\n";
  EXPECT_THAT(ErrorOf(either), HasSubstr("a table with bars, or Vowpal Wabbit"));
  EXPECT_EQ(Parse(either, Numbered(2)), Parse("0,New York\n1,San Jose\n", Numbered(2)));
}

TEST_F(ClickFormatsTest, ADecimalCommaDoesNotSeparateALabel) {
  const ColumnOptions last = Numbered(3, 2);
  EXPECT_EQ(Parse("0,63;a;1\n1,25;b;0\n", last), Parse("0.63;a;1\n1.25;b;0\n", last));
  const std::string either = "0;6,5\n1;3,5\n0;2,5\n";
  EXPECT_THAT(ErrorOf(either, Numbered(2)), HasSubstr(R"(by "," or by ";": give --separator)"));
  EXPECT_EQ(Parse(either, Numbered(2, 0, {.separator = ';'})),
            Parse("0;6.5\n1;3.5\n0;2.5\n", Numbered(2)));
}

TEST_F(ClickFormatsTest, ATimeInTheSecondColumnIsNotLibsvm) {
  for (const char* time : {"12:30", "12:30:00", "2027-01-07T01:00:00"}) {
    const std::string rows = fmt::format("1,{0},a\n0,{0},b\n", time);
    EXPECT_THAT(ErrorOf(rows), HasSubstr("--columns")) << time;
    EXPECT_EQ(Parse(rows, Numbered(3)), Parse("label,1,2\n" + rows)) << time;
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
  const std::string trained = "click;a;b\n0;16,89;3,79\n1;2,5;1,234\n";
  const auto expected = ElementsAre(Parse(trained).at(1).second);
  for (const char* text : {"click;a;b\n1;2,5;1,234\n", "a;b\n2,5;1,234\n", "a,b\n2.5,1.234\n"})
    EXPECT_THAT(Scored(trained, text), expected) << text;
  const std::string tabs = "click\tn\n0\t2,5\n1\t1,234\n";
  EXPECT_THAT(Scored(tabs, "click\tn\n1\t1,234\n"), ElementsAre(Parse(tabs).at(1).second));
}

TEST_F(ClickFormatsTest, ColumnsSayWhetherTheWeightOrTheLabelIsAbsent) {
  const ColumnOptions options = Numbered(4, 0, {.weight = {"3"}});
  const std::string trained = "0,a,x,1.5\n1,b,y,2\n";
  const auto expected = Scored(trained, trained, options, Numbered(4));
  EXPECT_EQ(Scored(trained, "0,a,x\n1,b,y\n", options, Numbered(3)), expected);
  EXPECT_EQ(Scored(trained, "a,x,1.5\nb,y,2\n", options, {.names = {"1", "2", "3"}}), expected);
  EXPECT_EQ(Scored(trained, "a,x\nb,y\n", options, {.names = {"1", "2"}}), expected);
  EXPECT_THAT(ScoringError(trained, "1,a,2\n", options), HasSubstr("--columns"));
  EXPECT_THAT(ScoringError(trained, "1,a\n", options, Numbered(2)), HasSubstr("needs the column"));
}

TEST_F(ClickFormatsTest, AFirstRowThatLooksLikeATitleIsScored) {
  for (const std::string first : {"|\n", "| b\n", "id| b\n", "|\n\n| b\n"}) {
    const std::string trained = "1 | b x\n0 | c y\n";
    const auto rows = Scored(trained, "| b x\n" + first + "| c y\n");
    EXPECT_EQ(Scored(trained, first + "| c y\n"), std::vector(rows.begin() + 1, rows.end()));
  }
  EXPECT_EQ(Scored("click,a,n\n1,a,7\n0,b,8\n", ",\na,n\na,7\n").size(), 1);
}

TEST_F(ClickFormatsTest, ARowOfEmptyCellsIsNeitherScoredNorSkipped) {
  const std::string trained = "click,a,n\n1,x,7\n0,y,8\n";
  for (const std::string& text : {trained + ",,\n", std::string("a;n\n;\nx;7\n")})
    EXPECT_THAT(ScoringError(trained, text), HasSubstr("all cells are empty")) << text;
  EXPECT_THAT(ScoringError(trained, ",\nx,7\n", {}, {.names = {"a", "n"}}),
              HasSubstr("data:1: all cells are empty"));
  EXPECT_EQ(Scored(trained, "a,n\n\\N,\n"), Scored(trained, "click,a,n\n0,,\n"));
}

TEST_F(ClickFormatsTest, ARowOfUnitsIsNotScored) {
  const std::string trained = "click,site,price,age\n1,x,2.5,30\n0,y,3,41\n";
  for (const char* text :
       {"site,price,age\n,EUR,years\nx,2.5,30\n", "site;price;age\nname;€;\nx;2,5;30\n",
        "click,site,price,age\n0/1,text,[m2],%\n1,x,2.5,30\n"}) {
    EXPECT_THAT(ScoringError(trained, text), HasSubstr("data:2: column")) << text;
    EXPECT_THAT(ScoringError(trained, text), HasSubstr("row of units")) << text;
  }
  for (const std::string first : {"x,free,30", "x,NA,", "x,?,<5"})
    EXPECT_EQ(Scored(trained, "site,price,age\n" + first + "\ny,3,41\n").size(), 2) << first;
  EXPECT_EQ(Scored(trained, "click,site,price,age\n0,x,free,\n0,y,3,41\n").size(), 2);
  EXPECT_EQ(Scored(trained, "site,price,age\nx,free,\ny,3,41\n", {}, {.keep = {"price"}}).size(),
            2);
  EXPECT_EQ(Scored(trained, "site,price,age\nx,free,any\ny,3,41\n", {}, {.keep = {"age"}}).size(),
            2);
}

TEST_F(ClickFormatsTest, AHeaderWithOtherNamesThanThoseOfColumnsIsNoRow) {
  const std::string trained = "click,site,price\n1,x,2.5\n0,y,3\n";
  const ColumnOptions all{.names = {"click", "site", "price"}};
  const std::string labelled = "target,place,cost\n1,x,low\n0,y,high\n";
  EXPECT_THAT(ScoringError(trained, labelled, {}, all), HasSubstr("may be a header"));
  EXPECT_THAT(ErrorOf(labelled, all), HasSubstr("remove it if it is a header"));

  ColumnOptions features{.names = {"site", "price"}};
  const std::string unlabelled = "place,cost\nx,2.5\ny,3\n";
  EXPECT_THAT(ScoringError(trained, unlabelled, {}, features), HasSubstr("may be a header"));
  features.keep = {"price"};
  EXPECT_EQ(Scored(trained, unlabelled, {}, features).size(), 3);
}

TEST_F(ClickFormatsTest, AFirstLineThatCountsTheColumnsIsRefusedUnderOtherNames) {
  const ColumnOptions named{.names = {"click", "a", "b", "c"}};
  const std::string rows = "1,5,6,7\n0,7,6,5\n";
  for (const std::string header : {"0,1,2,3\n", ",0,1,2\n"}) {
    EXPECT_THAT(ErrorOf(header + rows, named), HasSubstr("counts the columns"));
    EXPECT_THAT(ScoringError(rows, header + rows, named, named), HasSubstr("counts the columns"));
  }
  EXPECT_EQ(Scored(rows, rows + "0,1,2,3\n", named, named).size(), 3);
}

TEST_F(ClickFormatsTest, SpacesAroundTheNamesOfColumnsAreDropped) {
  const std::string rows = "1,x,y\n0,z,w\n";
  EXPECT_EQ(LastDay({rows}, {.names = {"click", " a", " b"}}), LastDay({"click, a, b\n" + rows}));
}

TEST_F(ClickFormatsTest, RowNamesThatTheHeaderLacksAreNamedAsTheCause) {
  for (const char* text :
       {"\"click\" \"a\"\n\"1\" 0 \"x\"\n\"2\" 1 \"y\"\n", "click\ta\n1\t0\tx\n2\t1\ty\n"}) {
    EXPECT_THAT(ErrorOf(text), HasSubstr("row.names=FALSE")) << text;
  }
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
    EXPECT_THROW(Scored(bare, header + bare, Numbered(3), Numbered(3)), InvalidArgument) << header;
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
  EXPECT_NO_THROW(LastDay(
      {table},
      {.keep = {"a", "w"}, .earlier = {.layout = {.columns = {{"0"}}}, .has_all_columns = false}}));
}

TEST_F(ClickFormatsTest, AFileThatWouldTrainOtherWeightsIsRefused) {
  const std::string table = "click,a,b\n1,x,y\n0,z,w\n";
  const std::string bare = "1,x,y\n0,z,w\n";
  const std::string indices = "1 3:1\n0 4:1\n";
  const auto refuses = [&](const std::string& text, const ColumnOptions& options) {
    EXPECT_THAT(ErrorOf(text, options), HasSubstr("or name another --model")) << text;
  };
  refuses(table, After(bare, Numbered(3)));
  refuses(bare, Numbered(3, 0, After(table)));
  refuses("x,y,1\nz,w,0\n", Numbered(3, 2, After(bare, Numbered(3))));
  refuses(indices, After(table));
  refuses(table, After(indices));
  const std::string two = "sale,click,a\n1,0,x\n0,1,y\n";
  EXPECT_THROW(LastDay({two, two}, {.label = "sale", .ignore = {"click"}}), InvalidArgument);
  EXPECT_NO_THROW(LastDay({table, "c,click,b,a\nq,1,y,x\nr,0,w,z\n"}));
}

TEST_F(ClickFormatsTest, ARenamedColumnIsRefusedUnlessItIsKept) {
  const std::string rows = "1,x,y\n0,z,w\n";
  const std::string city = "click,ad,city\n" + rows;
  const std::string town = "click,ad,town\n" + rows;
  ColumnOptions next = After(city);
  EXPECT_THAT(ErrorOf(town, next), HasSubstr(R"("city" is missing, and column "town" is new)"));
  EXPECT_THROW(LastDay({city, "click,ad\n1,x\n0,z\n", town}), InvalidArgument);
  EXPECT_THAT(ErrorOf(town, After(city, {.ignore = {"city"}})), HasSubstr("is missing"));
  EXPECT_THAT(ErrorOf("click,ad,town,os\n1,x,y,a\n0,z,w,b\n", next),
              HasSubstr(R"(--keep "town","os")"));
  next.keep = {"town"};
  EXPECT_EQ(LastDay({town, city, town}, next), LastDay({town}));
}

TEST_F(ClickFormatsTest, TheLabelOfATableWithNoHeaderMovesOnlyIfItIsNamed) {
  const std::string wide = "x,y,1,0\nz,w,0,1\n";
  ColumnOptions next = After("x,y,1\nz,w,0\n", {.label = "sale", .names = {"a", "b", "sale"}});
  next.names = {"a", "b", "sale", "click"};
  EXPECT_THAT(ErrorOf(wide, next), HasSubstr("the model's label is column \"sale\""));
  for (const char* label : {"sale", "click"}) {
    next.label = label;
    EXPECT_EQ(Parse(wide, next).size(), 2);
  }
}

TEST_F(ClickFormatsTest, AHeaderThatTheModelDoesNotKnowIsRefused) {
  const std::string words = "1,paris,web\n0,rome,app\n";
  for (const std::string header : {"city,kind", "f1,f2", "_c0,_c1", "0,1", "1,2", "# 1,2"}) {
    EXPECT_THAT(ScoringError(words, header + "\nparis,app\n", Numbered(3)), HasSubstr("--columns"))
        << header;
  }
  EXPECT_EQ(Scored(words, "lyon,tv\nparis,app\n", Numbered(3), {.names = {"1", "2"}}).size(), 2);
}

TEST_F(ClickFormatsTest, WithNoHeaderColumnsComeAndGoByTheirNames) {
  ColumnOptions next = After("1,mon,ann\n0,mon,bob\n", {.names = {"click", "day", "user"}});
  EXPECT_THAT(ErrorOf("1,web,tue,ann\n", next), HasSubstr("--columns"));
  next.names = {"click", "kind", "day", "user"};
  EXPECT_EQ(Parse("1,web,tue,ann\n", next), Parse("click,kind,day,user\n1,web,tue,ann\n"));
  next.names = {"click", "user"};
  EXPECT_EQ(Parse("1,ann\n", next), Parse("click,user\n1,ann\n"));
}

TEST_F(ClickFormatsTest, VersionsThatCameLaterDoNotChangeTheDecimalMark) {
  ColumnOptions next = After("click;os;price\n1;14;2,50\n0;15;1.250\n");
  const std::string whole = "click;os;price\n1;14.2;1.250\n0;15.1;3\n";
  EXPECT_THAT(ErrorOf(whole, next), HasSubstr("depends on the decimal mark"));
  EXPECT_EQ(Parse("click;os;price\n1;14.2;250\n0;15.1;3\n", next).size(), 2);
  next.decimal = '.';
  EXPECT_EQ(Parse(whole, next), Parse("click;os;price\n1;14.2;1.25\n0;15.1;3\n", next));
  next.decimal = ',';
  EXPECT_EQ(Parse(whole, next), Parse("click;os;price\n1;14.2;1250\n0;15.1;3\n", next));
  next.decimal = 0;
  next.category = {"os"};
  EXPECT_EQ(Parse(whole, next), Parse("click;os;price\n1;14.2;1250\n0;15.1;3\n", next));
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
  EarlierData old = read("Rome", {});
  old.layout.columns.back().has_unnoted_names = true;
  refuses("Rome", {.multi = {"tags"}, .earlier = old}, "rename the column");
  EXPECT_NO_THROW(read("Rome|New York", {.earlier = old}));
}

TEST_F(ClickFormatsTest, TheFirstFileThatNeedsADecimalMarkSettlesDoubt) {
  const auto day = [](std::string_view price) {
    return fmt::format("click\tprice\n1\t{}\n0\t1\n", price);
  };
  EXPECT_EQ(LastDay({day(""), day("2,5"), day(""), day("1,250")}), LastDay({day("1.25")}));
  for (const char* first : {"1,250", "2.5"}) {
    ColumnOptions next = After(day(first));
    EXPECT_THAT(ErrorOf(day("2,5"), next), HasSubstr("the model's earlier data a point"));
    next.decimal = ',';
    EXPECT_EQ(LastDay({day("2,5")}, next), LastDay({day("2.5")}));
    EXPECT_EQ(LastDay({day("2,5"), day("1,250")}, next), LastDay({day("1,250")}));
  }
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
  EXPECT_EQ(Scored(trained, "ads,n\n4,7\n\\N,\n\n").size(), 2);
  EXPECT_THROW(Scored(trained, "a,b\n4,7\n"), InvalidArgument);
  EXPECT_THROW(Scored(trained, "ads,m\n4,7\n"), InvalidArgument);
  const std::string criteo = CriteoLine(1) + CriteoLine(0);
  EXPECT_EQ(Scored(criteo, CriteoLine(1, "").substr(2)), Scored(criteo, CriteoLine(1, "")));
  EXPECT_EQ(Scored("1 |a b\n0 |a c\n", "|a b\n'tag |a c\n").size(), 2);
  EXPECT_THROW(Scored("1 3:1\n0 4:1\n", "3:1 4:1\n"), InvalidArgument);
}

}  // namespace
}  // namespace paceline
