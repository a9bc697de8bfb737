// Cells and tables that could be read in two ways.
#include "train/click_formats_fixture.h"

namespace paceline {
namespace {

using DoubtfulCellsTest = ClickFormatsTest;

std::string Tags(std::string_view first, std::string_view second = "5") {
  return fmt::format("click\ttags\n1\t{}\n0\t{}\n", first, second);
}

std::string Repeated(std::string_view text, int times) {
  std::string all;
  for (int i = 0; i < times; ++i) all += text;
  return all;
}

TEST_F(DoubtfulCellsTest, OneListShowsThatAColumnsSpacesSeparateIds) {
  const std::string lists = Tags("108 136", "7 12");
  EXPECT_EQ(Parse(lists), Parse(Tags("108|136", "7|12")));
  EXPECT_EQ(LastDay({lists, Tags("3"), Tags("1 136")}), LastDay({Tags("1|136")}));
  EXPECT_EQ(Scored(Tags("7 12"), Tags("1 136")), Scored(lists, Tags("1|136")));
}

TEST_F(DoubtfulCellsTest, SpacedThousandsStayNumbers) {
  const std::string numbers = Tags("108 136", "120 050");
  EXPECT_EQ(Parse(numbers), Parse(Tags("108136", "120050")));
  EXPECT_EQ(Parse(Tags("108 136", "1 250")), Parse(Tags("108136", "1250")));
  EXPECT_EQ(LastDay({numbers, Tags("108 136")}), LastDay({Tags("108136")}));
  EXPECT_EQ(Scored(numbers, Tags("108 136", "7 12")).at(0), Scored(numbers, numbers).at(0));
}

TEST_F(DoubtfulCellsTest, SpacesThatNothingExplainsAreRefused) {
  EXPECT_THAT(ErrorOf(Tags("12 34", "1 050")), HasSubstr("--multi"));
  EXPECT_THAT(ErrorOf(Tags("108 136")), HasSubstr("--multi"));
  EXPECT_THAT(ErrorOf(Tags("1 136") + Repeated("0\t5\n", 200) + "0\t7 12\n"), HasSubstr("--multi"));
  EXPECT_THROW(Scored(Tags("108"), Tags("108 136")), InvalidArgument);
  ColumnOptions later = After(Tags("1 050"));
  EXPECT_THAT(ErrorOf(Tags("108 136", "7 12"), later), HasSubstr("--keep"));
  later.keep = {"tags"};
  EXPECT_EQ(Parse(Tags("108 136", "7 12"), later), Parse(Tags("108136", "7|12")));
}

TEST_F(DoubtfulCellsTest, ANameInBracketsKeepsItsSpaces) {
  for (const auto& [cell, plain] : std::vector<std::pair<std::string, std::string>>{
           {"['New York']", "New York"},
           {"[New York]", "New York"},
           {"[Levi's 501]", "Levi's 501"},
           {"[\"St John's Wood\"]", "St John's Wood"},
           {"['New York' 'San Jose']", "New York|San Jose"},
           {"\"['New York'\n 'Rome']\"", "New York|Rome"},
           {"[None 'New York' nan 'Rome']", "None|New York|nan|Rome"},
           {"[b'New York' b'Rome']", "[b'New York', b'Rome']"},
           {"[ inf 12. -inf]", "inf|12|-inf"},
           {"[<NA> NaT True 3]", "<NA>|NaT|true|3"},
           {"[Decimal('1.5') Decimal('2')]", "Decimal('1.5')|Decimal('2')"},
           {"[  1.5 108.    nan]", "1.5|108|nan"}}) {
    EXPECT_EQ(Parse(Tags(cell)), Parse(Tags(plain))) << cell;
  }
  const ColumnOptions multi{.multi = {"tags"}};
  EXPECT_EQ(Parse(Tags("['New York']"), multi), Parse(Tags("New York|"), multi));
  EXPECT_EQ(Parse(Tags("[red blue]"), multi), Parse(Tags("red|blue"), multi));
}

TEST_F(DoubtfulCellsTest, AColumnOfAnEarlierReleaseStillSplitsAtAnApostrophe) {
  ColumnOptions old = After(Tags("a"));
  old.earlier.layout.columns.back().quotes_anywhere = true;
  EXPECT_EQ(Parse(Tags("[Levi's 501]"), old), Parse(Tags("Levi's|501")));
}

TEST_F(DoubtfulCellsTest, ACategoryIsTheSameWhicheverToolWroteIt) {
  const ColumnOptions category{.category = {"tags"}};
  EXPECT_EQ(Parse(Tags("True", "FALSE")), Parse(Tags("true", "false")));
  const std::string whole = Tags("12", "-3");
  const std::string pointed = Tags("12.0", "-3.0");
  for (const std::string& trained : {whole, pointed})
    EXPECT_EQ(Scored(trained, whole, category), Scored(trained, pointed, category));
  for (const std::string& codes : {Tags("250", "250.0"), Tags("1.1", "1.10"), Tags("07", "7")}) {
    const auto rows = Scored(codes, codes, category);
    EXPECT_NE(rows.at(0), rows.at(1)) << codes;
  }
}

TEST_F(DoubtfulCellsTest, FortyColumnsAreCriteosOnlyWithItsHashesOrIfSaid) {
  const auto table = [](const char* number, const char* category) {
    const std::string cells = Repeated(number, 13) + Repeated(category, 26);
    return fmt::format("1{0}\n0{0}\n", cells);
  };
  const auto is_criteos = [&](const std::string& text, const ColumnOptions& options = {}) {
    return After(text, options).earlier.layout.columns.back().name == "c26";
  };
  const std::string criteo = table(",3", ",68fd1e64");
  const std::string amounts = table(",3", ",2.5");
  EXPECT_TRUE(is_criteos(criteo));
  for (const char* category : {",red", ",2.5", ",a|b", ",yes", ",-1"}) {
    EXPECT_THAT(ErrorOf(table(",3", category)), HasSubstr("--columns criteo")) << category;
    EXPECT_TRUE(is_criteos(table(",3", category), {.names = {"criteo"}})) << category;
  }
  EXPECT_TRUE(is_criteos(amounts, After(criteo)));
  EXPECT_EQ(Scored(criteo, amounts, {}, {.names = {"criteo"}}), Scored(criteo, amounts));
  EXPECT_THAT(ErrorOf(criteo, After(amounts, Numbered(40))), HasSubstr("--columns"));
  EXPECT_THAT(ErrorOf(table(",a", ",68fd1e64")), HasSubstr("must hold a number"));
}

TEST_F(DoubtfulCellsTest, ACommentIsNoHeader) {
  const std::string trained = "# label,a,b\n1,x,y\n0,z,w\n";
  const std::string swapped = "# label,b,a\n1,y,x\n0,w,z\n";
  const ColumnOptions named{.names = {"label", "a", "b"}};
  EXPECT_THAT(ErrorOf(trained), HasSubstr("only one in a comment"));
  EXPECT_THAT(ScoringError(trained, swapped, named), HasSubstr("only one in a comment"));
  EXPECT_EQ(Scored(trained, swapped, named, {.names = {"label", "b", "a"}}),
            Scored(trained, swapped.substr(2), named));
}

TEST_F(DoubtfulCellsTest, OnlyTrainingSettlesWhatSpacesAre) {
  EXPECT_THROW(Scored(Tags("12"), Tags("12 570", "7 12")), InvalidArgument);
  EXPECT_EQ(Scored(Tags("12"), Tags("7 12")), Scored(Tags("12"), Tags("7|12")));
  ColumnOptions later = After(Tags("570"));
  EXPECT_THAT(ErrorOf(Tags("120 500"), later), HasSubstr("--keep"));
  later.keep = {"tags"};
  EXPECT_EQ(Parse(Tags("120 500"), later), Parse(Tags("120500")));
}

TEST_F(DoubtfulCellsTest, ARowIsNotScoredByAnothersDecimalMark) {
  const std::string header = "click\tprice\ttags\n";
  const std::string dear = "1\t1,250\t3\n";
  const std::string trained = header + dear + "0\t2.5\t5\n";
  const auto scored = [&](const std::string& rows, char decimal = 0) {
    return Scored(trained, header + rows, {}, {.decimal = decimal});
  };
  for (const std::string& rows :
       {dear + "0\t1\t3,5\n", dear + "0\t1,5\t3\n", dear + "0\t2.5\t3,5\n",
        Repeated("0\t1\t3\n", 200) + "0\t1,5\t3\n"}) {
    EXPECT_THAT(ScoringError(trained, header + rows), HasSubstr("--decimal")) << rows;
  }
  EXPECT_EQ(scored("0\t2,5\t3\n0\t1,250\t3,5\n", ','), scored("0\t2.5\t3\n0\t1.25\t3.5\n"));
  EXPECT_EQ(scored(dear + "0\t2.5\t3,5\n", '.'), scored("1\t1250\t3\n0\t2.5\t3|5\n"));
}

TEST_F(DoubtfulCellsTest, AFileWithBothMarksIsReadByTheOneThatIsGiven) {
  for (const auto& [text, mark] : std::vector<std::pair<std::string, char>>{
           {"click\tprice\ttags\n1\t2.5\t3.0\n0\t2\t3,5\n", '.'},
           {"click;price;version\n" + Repeated("1;2,5;\n0;2,5;\n", 100) + "0;1.250;3.14\n", ','}}) {
    const ColumnOptions given{.decimal = mark};
    EXPECT_THAT(ErrorOf(text), HasSubstr("--decimal")) << text;
    EXPECT_THAT(ScoringError(text, text, given), HasSubstr("--decimal")) << text;
    EXPECT_EQ(Scored(text, text, given, given).back(), Parse(text, given).back().second) << text;
  }
}

TEST_F(DoubtfulCellsTest, AnotherSeparatorMayComeWithEitherMark) {
  const std::string points = Tags("2.5", "1.250");
  EXPECT_EQ(Scored(points, "click;tags\n1;2.5\n0;1.250\n"), Scored(points, points));
  EXPECT_EQ(Scored(points, "click;tags\n1;2,5\n0;1,250\n"), Scored(points, points));
  EXPECT_EQ(Scored(points, "click|tags\n1|2,5\n0|1,250\n"), Scored(points, points));
}

TEST_F(DoubtfulCellsTest, ARowIsNotScoredByAnothersList) {
  const std::string trained = Tags("1250");
  const std::string lists = Tags("1,2,3", "1,250");
  EXPECT_THROW(Scored(trained, lists), InvalidArgument);
  EXPECT_EQ(Scored(trained, Tags("1,2,3", "7")), Scored(trained, Tags("1|2|3", "7")));
  EXPECT_EQ(Scored(lists, lists), Scored(lists, Tags("1|2|3", "1|250")));
}

TEST_F(DoubtfulCellsTest, PairsThatWereTrainedAsListsAreScoredSo) {
  const std::string trained = "click\tprice\ttags\n1\t2.5\t3,17\n0\t2\t0,17\n";
  const ColumnOptions point{.decimal = '.'};
  EXPECT_EQ(Scored(trained, trained, point, point).at(1), Parse(trained, point).at(1).second);
  EXPECT_THAT(ScoringError(trained, "price\ttags\n2\t3,17\n", point), HasSubstr("--decimal"));
}

}  // namespace
}  // namespace paceline
