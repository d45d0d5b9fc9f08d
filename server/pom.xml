<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.fdrepair</groupId>
    <artifactId>fdrepair-parent</artifactId>
    <version>0.3.0-SNAPSHOT</version>
  </parent>
  <artifactId>fdrepair-server</artifactId>
  <description>Replication, the controller, pass coordination and metrics.</description>

  <dependencies>
    <dependency>
      <groupId>dev.fdrepair</groupId>
      <artifactId>fdrepair-storage</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.fdrepair</groupId>
      <artifactId>fdrepair-repair</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.fdrepair</groupId>
      <artifactId>fdrepair-workload</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.fdrepair</groupId>
      <artifactId>fdrepair-sql</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.fdrepair</groupId>
      <artifactId>microraft</artifactId>
    </dependency>
    <dependency>
      <groupId>io.micrometer</groupId>
      <artifactId>micrometer-registry-prometheus</artifactId>
    </dependency>
    <dependency>
      <groupId>io.netty</groupId>
      <artifactId>netty-codec-http</artifactId>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <groupId>io.github.ascopes</groupId>
        <artifactId>protobuf-maven-plugin</artifactId>
        <configuration>
          <importPaths>
            <importPath>${project.basedir}/../client/src/main/protobuf</importPath>
            <importPath>${project.basedir}/../storage/src/main/protobuf</importPath>
          </importPaths>
        </configuration>
      </plugin>
    </plugins>
  </build>
</project>
